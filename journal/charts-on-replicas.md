# Charts on the replicas

**Problem.** Release 0.5.0 [cached a chart at one gateway](charts.md), and extended it only with rows that a partition had pushed in time.
Another gateway, a restart, a resend, late rows, any finding, or over 4,096 records derived it again. Derivation was 22% of a visit sync's samples,
and it grew exactly under overload: with charts, a restarted cluster collapsed at 1,000 syncs/s in five of six runs.

| Option | Outcome |
|---|---|
| Keep the gateway's cache, and push findings and late changes too | Not built. A refused or hedged tablet still reaches a cold gateway. |
| All three replicas extend the chart during apply | Not built: three times the work, on the apply loop. |
| **Each replica caches it, and the one that answers extends it after the commit** | Chosen. The others catch up from the chart's tail when they answer. |
| The answering replica also derives a missing chart before it pushes | Not built. One long chart would hold up the slices behind it until their gateways time out and repeat the work. |
| **It pushes without that chart, and the gateway reads it** | Chosen. The read derives on a second pool, and a full queue gives 202. Resends, late rows and stored packages use the same read. |
| A state for JSON and one for columns | Not built: only one could be built ahead. JSON is rendered from the columns, at 100 to 160 µs more per chart for decoding. |

The gateway's three caches, the partitions' watches and the logged checkpoints are gone. A checkpoint is now an entry of the member cache, so it ends with a damaged replica's store.

## The expiry must be the same on every path

A package's content tag has the time at which its chart expires. The old time was the minimum over every fact that the state had ever seen, so it depended on the path.
It was also early: any hidden result of the last year ended it, which is every 3.6 days for 100 results a year.

Now only the candidates that no newer fact hides count, and the *latent* ones: a hidden fact that starts later, or that will turn into a stop. A result or a claim that becomes a year old
is dropped without a derivation, because all that it hid is older. `ChartHistoryTest` compares the expiry on all paths, and derives the chart again just before it.

## Long charts

The filter that tells new records from revisions has 4 bytes per record, and 0.5.0 dropped it above 4,096. Above 256 hashes it is now a separate entry.

| To avoid reading that entry for a finding | Outcome |
|---|---|
| Assume that a finding's id is new | Wrong: a merge or a reviewer can bring one back, and a marker can name one that has not arrived. |
| The highest sequence per device | Exact, but one more structure in states and checkpoints. |
| **The finding's package was issued after the entry was written** | Chosen. One more hash says that a marker names a finding, and then the entry is always read. |

## The cost of an extension

One thread, on a copy of a node's stores of the visit population, with seven findings per step. The host was shared and about half as fast as the reference machine; one run each.

**Wrong guess.** I expected states of 14 KB. The population's rows have two further codings, so a chart has 13 KB in 70 items, and its state had 46 KB.
At 700 syncs/s, writing it after each visit would have been 250 MB/s.

| 900 facts (17,000 facts) | First version | No second copy of the items, and a write after four visits |
|---|---|---|
| State, KB | 46 (108) | 28 (63) |
| Reading it, µs | 73 to 130 (126 to 178) | 42 to 67 (72 to 117) |
| Writing it, µs per extension, without its flush | 136 to 175 (230 to 332) | About 25 (50) |
| Reading the chart's tail, µs | 66 to 88 | 77 to 128 |
| All of it, µs | 500 to 520 (830 to 850) | 360 to 440 (520 to 580) |

The smaller state alone cut a write from about 170 µs to 119. Deferring the write saves four fifths of that, and adds the earlier visits' findings again at about 7 µs each.
A derivation took 7 ms (65 to 88). Skipping the terminology for expired facts gave 5.3 ms (53), which is within the host's noise.

The long charts cost more because they show 161 items, not because of their history: `VisitChartTest` counts the bytes that are read and written for equal items.
What remains is flat. The largest parts are the tail, whose mean size is the 64 KiB between two compactions, encoding new items (16% of the Java time), the columns (11%) and parsing (9%).

In a profile of three nodes at 200 syncs/s, the first version's extensions took 5.3 ms of a sync's 23 above idle, or about 680 µs each.

| Tried on paper | Why not |
|---|---|
| Keep each member's last blocks in memory, instead of reading the tail | It saves about 100 µs, but at 700 syncs/s the copies would turn over 300 MB in less time than passes between two visits. |
| Store the later findings as encoded candidates beside the state | It saves about 60 µs, for a second format. |

## Revisions beside a feed

Beside 4,000 rows/s on 10,800 visited members, 2,000 syncs derived 910 charts. A state could revise only its 16 latest records, and two visits' findings displaced all of a feed's rows.
Findings and other records now have 16 entries each, and a feed's rows of the last 30 days have up to 64. One node at 40 syncs/s and 500 rows/s then derived 3 charts in about 2,800 syncs, each for a revision with two contents.
That run had a thirteenth of the rows per member, so the two counts are not a comparison; `VisitChartTest` counts the derivations in the same pattern.

## Overload

In that profile a slice waited 161 ms for an extension thread, and 598 ms in a storm, while its gateway gave up after 100 ms and read the chart. Each chart was thus extended twice.
A slice that has waited 80 ms is now pushed without charts. Retries for one member also wait for each other's derivation, so one long chart occupies one thread.

At 350 syncs/s, hedges then caused 748 derivations: the second attempt saved a state as of its own time, which the first attempt's late read could not use. A state is now saved as of its last block.
None of these three changes was timed by itself.

## Building ahead

`MemberPreparer` builds a member's state when a visit is scheduled, after a start or an activation, and two seconds after a feed pauses. Updating it with each row would repeat the work on three replicas
while the feed needs the CPUs. It uses half of the cores while the node applies no sync, and 5% of one otherwise.
