# The library could name an event like another's ID

`library-names-an-event-like-an-id`. It was found by reading the code.

**How it showed.** `create_event` and `amend_event` took a name such as `evt_65537`. The command line and the gateway read such text as an ID, so a call by that name reached the event with that ID.

**Cause.** Only the JSON reader refused such names.

**Fix.** The library refuses them too, by the same function. The catalogue is unchanged, so logged entries keep their effect. An event that has such a name keeps it until it is renamed by its own ID.

**Tests.** `Moves.NoEventIsNamedLikeAnothersId` and `SilentGroup.BadInputIsRejectedWithoutSendingAnything`.
