# Files that may be incomplete

**Problem.** The same bytes can be a complete file or a damaged one: `10` or a cut `105` (LA4), a title or a short row (TA13, LD3), a note or a swallowed row (LA12), a full export or one filtered
by its `POST` body (K26). Heuristics chose one reading silently. A resolved error page also hid the next failed download, because an item's id was its content (NEW7).

**Last records.** The reader translates the record again with a longer last value, and with each field that could follow. If nothing changes, it loads. Otherwise it loads with an item that holds the watermark.
Quarantining every unterminated record was rejected, as 15 of the 18 HL7 samples have no terminator. A table of the fields that are read would drift from the translators.

Two cases still do not load. A cut id would change another patient or record. And an import that states a watermark quarantines as in 0.3.0: a loaded `10` would stay beside the later `105`, at one revision,
until a steward withdraws it.

A cut in an unread field also loses the records after it. An import that states a watermark withholds it then, but a later heartbeat passes, as after a cut between two lines.
A model tester found that this included cuts that the text shows: between a second OBR and its OBX, and before a discharge's PV1. Those now open an item.
Flagging every message that a read segment *could* follow was rejected: an OBX can follow the end of any result, so that is nearly every unterminated file.

**Skipped lines.** Each is sent as a *latent* item under the text in its patient column. Its marker waits in that id's unlinked chart, and the catalog opens the item in the entry that links the id,
so there is no moment at which the member reads as clear. Opening it from the gateway would have needed a change in every path that links. One id keeps about 2 KiB of items and the rest is archived;
otherwise a daily `HDR` line would grow without bound, and one link would load it all.

`RowDetector` keeps two tests besides "is a valid row". A filled row without a usable patient id has no id to wait for. Two stray quotes in a middle column give the first patient the second's values,
which flagging the second does not repair. Without its check for a date or number, that test refused a valid note. In quoted lines, text with a space is not kept as an id.

**Exports.** A manifest has the parameters of a `GET`, so only a `request` without any needs `completeExports`.

**Deliveries.** An item that names no patient, or a truncated record, has the file's name, size and time in its id. A file that fails after some records now opens an item too; before, the next heartbeat passed its remainder.
