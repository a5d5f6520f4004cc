# `set-aside Presale` makes a second channel beside `presale`

A developer (a model) noted this while mending imports.

**How it showed.** Seats were set aside under both spellings. After `open-channel gala presale`, those of `Presale` stayed off sale.

**Cause.** `set-aside` takes any name that differs in a byte for a new channel.

**Fix.** None: this is open. Run `open-channel` for the other spelling too.

**Test.** `scenarios.channel_names.set_aside_makes_no_channel_that_differs_only_in_case`, which is expected to fail.
