"""Damage to a replica's files, and copies that go wrong. Each says what it did."""

import re
import shutil
from contextlib import suppress
from pathlib import Path

from data_files import BLOCK, flip
from runbooks.hosts import files_in


def read(folder):
    files = {}
    for path in files_in(folder):
        with suppress(FileNotFoundError):
            files[path.relative_to(folder)] = path.read_bytes()
    return files


def write(folder, files):
    for name, content in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(content)


def part(files, top):
    return [name for name in files if name.parts[0] == top and files[name]]


def frames(files):
    """Where each of the log's frames begins, oldest first. The number is its header's fourth."""
    found = [(int.from_bytes(files[name][at + 48:at + 56], "little"), name, at)
             for name in part(files, "segments") for at in range(0, len(files[name]), BLOCK)
             if files[name][at + 8:at + 12] == b"TFRM"]
    return [(name, at) for _, name, at in sorted(found)]


def some_frame(files, rng):
    """Most often one of the last, which the fewest replicas have."""
    return rng.choice(frames(files)[-rng.choice((6, 12, 30, 100_000)):])


def some_state_file(files, rng):
    return rng.choice([name for name in part(files, "state")
                       if re.search(r"\.sst|\.vol|MANIFEST|CURRENT", name.name)])


def flipped(content, at):
    return content[:at] + bytes([content[at] ^ 1]) + content[at + 1:]


# Each of these spoils a copy: a dictionary of files' contents, in the order of the copying.

def cut_log(files, rng):
    name, at = some_frame(files, rng)
    files[name] = files[name][:at + rng.choice((0, 0, 100))]
    return f"{name} is cut at {len(files[name])}"


def zeroed_log(files, rng):
    name, at = some_frame(files, rng)
    files[name] = files[name][:at].ljust(len(files[name]), b"\0")
    return f"{name} has zeros from {at}"


def lacking_segment(files, rng):
    name, _ = some_frame(files, rng)
    del files[name]
    return f"{name} is missing"


def flipped_log(files, rng):
    name, at = some_frame(files, rng)
    at += rng.randrange(72)
    files[name] = flipped(files[name], at)
    return f"{name} has a flipped bit at {at}"


def lacking_state(files, rng):
    name = some_state_file(files, rng)
    del files[name]
    return f"{name} is missing"


def lacking_part(files, rng):
    top = rng.choice(("state", "segments", "identity"))
    for name in [name for name in files if name.parts[0] == top]:
        del files[name]
    return f"{top} is missing"


def cut_state(files, rng):
    name = some_state_file(files, rng)
    files[name] = files[name][:rng.randrange(len(files[name]))]
    return f"{name} is cut at {len(files[name])}"


def flipped_state(files, rng):
    name = some_state_file(files, rng)
    at = rng.randrange(len(files[name]))
    files[name] = flipped(files[name], at)
    return f"{name} has a flipped bit at {at}"


def spoilt_label(files, rng):
    name = rng.choice([name for name in files if len(name.parts) == 1 and files[name]])
    zeroed = rng.random() < 0.5
    size = len(files[name])
    files[name] = bytes(size) if zeroed else flipped(files[name], rng.randrange(min(size, 48)))
    return f"{name} {'is zeroed' if zeroed else 'has a flipped bit'}"


def broken_off(files, rng):
    names = list(files)
    if rng.random() < 0.5:
        rng.shuffle(names)
    last, *never = names[rng.randrange(len(names)):]
    files[last] = files[last][:rng.randint(0, len(files[last]))]
    for name in never:
        del files[name]
    return f"the copy broke off at {len(files[last])} of {last}, with {len(never)} files to go"


def lacking_any(files, rng):
    name = rng.choice(list(files))
    del files[name]
    return f"{name} is missing"


def flipped_anywhere(files, rng):
    name = rng.choice([name for name in files if files[name]])
    at = rng.randrange(len(files[name]))
    files[name] = flipped(files[name], at)
    return f"{name} has a flipped bit at {at}"


STATE_SPOILERS = lacking_state, cut_state, flipped_state
BACKUP_SPOILERS = lacking_any, flipped_anywhere, broken_off
SPOILERS = (cut_log, cut_log, zeroed_log, zeroed_log, lacking_segment, flipped_log, lacking_state,
            lacking_part, lacking_any, cut_state, flipped_state, spoilt_label, broken_off)


def spoil_in_place(host, rng, spoilers):
    before = read(host.data)
    after = dict(before)
    what = rng.choice(spoilers)(after, rng)
    for name in before:
        if name not in after:
            (host.data / name).unlink()
        elif after[name] is not before[name]:
            (host.data / name).write_bytes(after[name])
    return what


def payloads(files):
    """Where a state's files have which buyer's payload."""
    return [(int(found[1]), name, found.start()) for name, content in files.items()
            for found in re.finditer(rb"<receipt (\d+)>", content)]


def rot_payload(host, number):
    """While the replica runs. Each number stands for other buyers."""
    state = host.data / "state"
    size = len(host.cluster.groups()[0])
    found = [one for one in payloads(read(state)) if one[0] % size == number]
    for buyer, name, at in found[:1]:
        with suppress(FileNotFoundError):
            flip(state / name, at)
            return f"{name} has a flipped bit in the payload of buyer {buyer}"
    return "sound"


def mark_of(host):
    """A host keeps the marks of clusters from before a restore too."""
    return max(host.marks.glob("*.mark"), key=lambda mark: mark.stat().st_mtime_ns)


def spoil_mark(host, rng):
    """The data stays whole."""
    mark = mark_of(host)
    how = rng.choice(("is deleted", "is a copy", "has a flipped bit in both blocks"))
    if how == "is deleted":
        shutil.rmtree(host.marks)
    elif how == "is a copy":
        Path(shutil.copy(mark, host.home / "draft")).rename(mark)
    else:
        flip(mark, 30)
        flip(mark, BLOCK + 30)
    return f"its mark {how}"
