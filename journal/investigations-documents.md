# Documents that disagreed

| Id | Result |
|---|---|
| D1, D7, D8, D9, D15 | `security.md` misstated a default, a limit or a role, and now has the code's. |
| D2, D4 | `openapi.yaml` understated idempotence, and overstated which items hold a watermark. Both are corrected. |
| D3, D10 | `architecture.md` gave the start of a backlog as its end, and omitted an identity event's first entry. |
| D5, D6, D16 | `guarantees.md` now repeats what `semantics.md` and its own assumption A7 said in 0.2.0. |
| D12, D13, D14, D17, D18 | The shorter page now has the other's condition. |
| D19, K73 | The README gives the measured ranges, and says that they are no bounds. |
| N17 | A card's `detail` already had the version and the watermarks. `api.md` now says so. |
| D11 | `semantics.md` was right, as `Hl7ImportTest` shows. `openapi.yaml` now names the repeated report too. |
