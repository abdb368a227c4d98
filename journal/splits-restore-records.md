# A split restores what the other person's rows withdrew

**Problem.** B has a penicillin allergy. An A40 wrongly merges B into A, A gets "no known drug allergy", and a steward splits them.
B had no allergy and no flag, and importing it again did nothing (NEW1; a model reviewer reproduced it on three nodes). The gateway
had stored its copy of A's row as B's own retraction, and a split only moved facts.

## How to restore

None of the rejected options was built; they were rejected by reading the code.

| Option | Result |
|---|---|
| Replay the merge period's input for two members | Needs every row as sent. Claims and the data of earlier releases have none. |
| Annul the withdrawal in the chart | Exact, but a record's highest revision could then fall, and the incremental evaluation assumes that it only rises. |
| Store the old content at the next revision | Collides with the source's next revision. A retraction there would lose to the restored variant. |
| **Store it at the withdrawal's own revision** | Chosen. An active variant already prevails there, and no revision of the source is used. |

`CrossWithdrawals` builds the chart once with and once without the facts that the other side caused, and restores the difference. It
needs no rule per record kind. A fact counts as caused by the other side if its derivation is `merge`, if it is a correction of the
patient by a source that merged the two, or if a steward withdrew it while they were one member. For earlier
releases the cause is inferred from equal revisions. A copied retraction cannot be told from its original, so both people's lists are
restored and disputed.

The first draft stopped there. The survivor's next revision would then have withdrawn the record again and closed its dispute, so the
directory entry now names the pair, and such a withdrawal is dropped. Doing that for ever and in both directions was wrong too: the
split property found a FHIR order that outlived its deletion, unflagged. The protection now ends with the patient's own next revision,
except where an earlier release stored two records under one number.

Visits, orders and lists from HL7 keep their rows, so the split reduces them again with the new members instead.

On three nodes, 18 histories that 0.3.0 wrote (a list, an order and a claim; split before or after the upgrade) all regained their alert,
and kept it through a repeated import and the other person's later rows. The patient's own withdrawal then ended it in 15. In three, that
reversal had the very revision of the other person's, so the restored variant still prevailed. A source that counts 1, 2, 3 hits this
every time, so a later row without a derivation now replaces a restored variant of its revision.

## One entry

Release 0.3.0 opened a split's disputes in earlier entries, because an entry changed one source's quarantine. A refused split left
them open (HF7), and the same design would have left restored records behind too.

| Option | Result |
|---|---|
| Close the items after a refusal | Misses a gateway's crash, and cannot take back a restoration. |
| Split first, with a flag, and continue in later entries | Needs a resend or a background task to finish. |
| **One entry with the items of several sources** | Chosen. It deletes the loop of preliminary entries. |

Past 10,000 items or 8 MiB, 1,000 records share an item. That also explains the marker that a tester
saw in `quarantined-facts` after a split with 55,000 shared records: each item adds a marker, and 110,000 revisions exceed one
identifier's limit. The split claims the resolution of each item that it relies on (HG5), and a batch with a derived fact claims its
member, so either sees the other. An A37 used to skip the disputes altogether; it now takes the same path.

That bounded the items, but not the facts. On three nodes a split passed with 55,000 and 95,000 shared records and with 40,000
restored ones, but 48,000 restored results with 240-character displays made an entry of 36.9 MB, so every attempt got 413.
Limits on each count were rejected, because facts, ids, row logs and directory entries all vary in size. Each source's plan is now
measured, and past 24 MiB it is rolled back and replaced by one item that flags both people. The other sources are still restored.

A split is optimistic. It passed in 0.5 s while one client sent the same record ids for both people without pause. With four such
clients, it was voided 32 times and got 503.

## Aliases

Rows under an alias are stored under the patient that it stands for (HE1, LC8). The sent number is kept in the record's directory entry.
Keeping it in the fact was rejected: a chart drops an equal redelivery, so a record sent under both numbers would seem to have one.
A record with one sent number moves with it, and so do its open disputes, which the first version left behind. Any other that was saved while the alias held is disputed, and a second item flags both
members, because a dispute does not flag the person who lacks the record.

A steward can also separate two numbers without a split, by enrolling the second as its own member. Where that ends the alias, the
enrolment takes the same path. It costs one scan per new identifier, only in sources that have described patients; this was not timed.

## Earlier splits

After the upgrade each node repeats the comparison for each earlier split, on the chart as it was before it, and restores what is
still missing. Doing so while applying the upgrade's entry was rejected: it would read every such chart in one apply step.
At first one node did it in the background, and those members read as clear meanwhile. It now precedes a node's first request.
Flagging them instead would have needed a second path through reads, packages and syncs.

The cost is a longer first start. Three nodes on an overloaded machine repaired 150 splits of 0.2.0 in about 18 s. Five nodes restored
the allergies of 200 splits of 0.3.0, with one item each.
