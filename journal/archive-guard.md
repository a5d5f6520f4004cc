# How archiving knows what the operator has seen

`Archive` took the last order of the export. A refund or an erasure after the export went unnoticed, as did a
skipped page, the export of another date with as many orders, and a CSV export's lack of payloads.

| Option | Why not |
|---|---|
| The feed's cursor at the export | An export has many pages, and only the first one's cursor is safe. A caller who takes the last one's loses a refund in silence |
| The last order and a count of refunded places | It can be worked out from the file. But after a restore another refund gives the same count, and it knows nothing of payloads |
| Refusing refunds once exported | An export is a read, and is also taken while the event sells |
| **A checksum carried from page to page** | Chosen. It covers what was shown, so each mistake of the caller's ends in a refusal |

The replica keeps nothing for it. It walks the orders at the archive, which frees them all anyway.

Commands that were logged with `last_order` must replay as they ran, and the log's format cannot tell them apart. So `seen`
is optional on the wire but present by default in C++, and the codec now clears a field that was not sent instead of leaving its default.
