# `set-aside Presale` made a second channel beside `presale`

A developer (a model) noted this while mending imports.

**How it showed.** Seats were set aside under both spellings. After `open-channel gala presale`, those of `Presale` stayed off sale.

**Cause.** `set-aside` took any name that differs in a byte for a new channel.

**Fix.** From format 5, a new channel whose name looks like another's gets `unknown_channel`, by the rule that additions already used. Taking it for the existing channel was rejected: holds name a channel by its exact bytes, so a shop with that spelling would still find none.

**Test.** `scenarios.channel_names.set_aside_makes_no_channel_that_differs_only_in_case`.
