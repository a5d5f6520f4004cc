# Labels that DOS, Shift_JIS or Big5 had garbled went on sale twice

Outside testers (models) found it on real processes.

**How it showed.** `add-seats` took `Balc¢n` beside `Balcón`, from "CSV (MS-DOS)", and `1�K` beside `1階`, from Shift_JIS that was opened as UTF-8. It also took `Loge ÃƒÂ` beside `Loge à`.

**Cause.** The guard had a list of 14 code pages, and one side of a mix-up had to be UTF-8, windows-1252 or Latin-1. It did not allow for a letter's second byte being ASCII.

**Fix.** It asks ICU for every code page that Windows has a name for, and any two of them count for a word that is too long to match by chance. What is left after a loss is compared in the encodings of two bytes too.
A new label with U+FFFD is refused even if it matches nothing. Setting aside everything beyond ASCII would need no code pages, but would refuse `二楼` beside `一楼`, and `Балкон` beside `Партер`.

**Cost.** A true lone `Ž` beside `Ä`, or `Í` beside `Ö`, is refused unless the file lists both: code page 850 makes the one of the other.

**Tests.** `Encodings.NoLabelOfTheEventComesBackInAnother`, `Encodings.NewLabelsBeyondAsciiAreAdded`.
