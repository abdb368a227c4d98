# Wrong answers that plain use of 0.5.0 gave without a flag

Models found these by using the release, and by comparing it with public reports of similar systems.

## AUD1: A fill without a supply read as "no medication" after 60 days

| Option | Result |
|---|---|
| Assume 90 days | Alerts for two months on a 30-day fill, and stores a guess as a conclusion |
| Unknown for ever | Flags every member who ever had such a fill |
| **Taken for 30 days, unknown until day 100, each plus the grace** | Flags only a rule that the drug could change |

A later fill, stop or negation of the same ingredients ends the doubt (`Supplies`). "Later" compares the first instant of one date with the last of the other, so it is the same in every reading of partial dates.
The first attempt gave the search of partial dates a second deadline per fill. Eight fills with only a year then had 6,561 regions, over the limit of 1,024, and flagged a rule that none could change. One deadline for all readings avoids that.

`refill-gap` had the same guess with the opposite error: two 90-day fills without a supply were a gap. It now compares the coverage with both bounds.
The flag reuses the reason `unconfirmedOrder`, so released tablets can show it. The chart lists such a fill for 130 days, and does not apply the ends of the doubt.

**Cost:** A real gap between fills without a supply is `cannotAssess` instead of an alert, unless 100 days cannot close it.

## PUB1: The diagnosis of an encounter never ended

Readers mark it `encounterDiagnosis`, and rules count it from its start. Two cases needed more:

- Some sources list a chronic disease once, under its first encounter, with `clinicalStatus` `active`. Expiring that after a year would silently turn off the diabetes and heart failure rules. It keeps the qualifier `active` and stays a diagnosis, but as a period (a bleed, dialysis, hospice) it still counts from its start.
- An onset can precede the encounter by years. The Encounter may be in another file, and no rule reads outpatient encounters, so the fact starts at `recordedDate`, or at its HL7 message, if the onset is over 30 days earlier.

Release 0.5.0 stored no category, so its facts change only when they are imported again.

## TAB24: "Stopped" on an order that starts tomorrow was in no chart

The chart showed a negation only if it was not older than a statement's start. It now compares with the earlier of that start and the statement's arrival. Showing any negation beside a future order was rejected, because it would vanish when the order starts.
Rules still cite only the negations since a drug's start.

## USE2: Query parameters were accepted and ignored

One list of names served all routes. A route now takes its names from `openapi.yaml`, so there is no second list. `QueryParameterTest` sends every operation each other operation's parameters, and an invalid value for each of its own, which a handler that ignored it could not refuse.
None of the 42,000 recorded requests of the released fixtures has a parameter that is now refused.

## PUB4: A visit for `Ann.Lee` reached no tablet of `ann.lee`

Refusing it would break schedules that precede their devices, and folding case would merge ids that may differ. The reply names the clinicians without a device. Devices have no index by clinician, so each node scans them once and then follows the log.

## AUD2: Nothing said that no copy would survive the disks

A backup or a restorable archive counts if it is in a bucket, or has another device number than the data and the log. The status has a field of its own, so that programs which wait for empty `warnings` keep working. A backup that is copied away by other means is not seen.

## The public samples

The FHIR, RIF and HL7 samples were imported with `--enroll` into one node of 0.5.0, and of the build with these fixes, with every source fresh. Both had the same 27 members, 4 recommendations, 1 `cannotAssess` and 5 quarantine items.

**Tests:** `rule-cases.csv`, `ChartCompletenessTest.groupsFacts`, `EncounterDiagnosesTest`, `QueryParameterTest`, `OutboundApiTest`, `OutsideCopiesTest`. `RuleModelTest` compared 3,000 random charts with the history checker's rules.
