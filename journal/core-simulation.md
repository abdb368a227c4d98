# Simulating the core

## Problem

The services plan an entry from a catalog that may lag, and rely on the log to void it if they were
wrong. A missing register condition shows only when two requests interleave in one particular way. A
cluster of processes reaches such an order by luck and cannot repeat it.

## Design

`SimulationTest` runs the real catalog, partitions and services on three in-memory nodes.

- The services block, so each request has a virtual thread and a seeded scheduler lets one run at a
  time, switching at every call of the `Cluster` port. Rewriting them as state machines would have
  tested other code than production runs.
- Replicas apply the log only when a read or a random step makes them, so they are behind or ahead of
  every reader. They restart from their stores, also between apply and commit. Calls time out, replies
  are lost, and entries commit after their request gave up.
- The reference model is sequential and sees requests, not entries. A request enters it when the log
  admits the request's entry, so no search for a linearization is needed. It evaluates a member at
  every sync, which checks that the core's skipped evaluations change nothing. It shares the rule engine
  with the core; table tests and the simulator's checker cover that.
- Every answer is compared with a replay of the model to its system time, and is read again as of that
  time at the end. Then all replicas' rows are compared.

## Found

| Fault | How |
|---|---|
| An action applied before a merge never reached review when its evidence was retracted: the fact had moved to another partition | Suspected on reading; seed 10 failed. The receiver now inherits such actions. |
| A refuted allergy or an ended order kept its alert while any needed source was behind | Reading. The model had the same rule, so it could not have found it. |
| A late pharmacy swapped one variant of a fill for another | Seed 4057 |

After these fixes, 1,600 seeds of 280 requests each passed.

A later reading of the whole module found four more. The simulation passed with all of them: the model
had the same rule, or allowed either result.

| Fault | Fix |
|---|---|
| A split neither traced nor reviewed the actions of members merged into the split one | The entry names each such member with the identifiers on the other side, and that member's partition raises the reviews. The survivor's inherited actions were the other option, but they lack contradicting evidence and so would disagree with the trace. |
| A decisive correction raised no review if a merge moved it before its evaluation | The giving member is evaluated first, without writing |
| With the pharmacy behind, any correction of the last INR withdrew `inr-overdue` once the fill had lapsed | The test of a correction assumes known absence, but keeps lapsed fills |
| `drug-allergy` ignored topical drugs | `takingByAnyRoute` |

Kept: one revision sent for two patients is effective for both and not flagged. Flagging needs a marker
in each chart, which is quadratic for a source that reuses a record id across its patients.

## Does it detect bugs?

Fifteen single-line bugs were planted, each run on up to 150 seeds. Eleven failed on seed 0 or 1,
among them a dropped link, schedule or cursor condition, no evaluation before revalidation, an import
that reads past its entry, and a stale cache. One failed on seed 36 and one on seed 100, beyond the
default 30 seeds, and two survived. `RareInterleavingTest` now has three of these four. The last needs a
merged member to be revived and acted on before a lagging replica imports it, and is in `ReviewScenarioTest`.

Not simulated: a read between a catalog's apply and its advance, writer queues within one gateway, and
credentials.

## The model's own fixed point

When a standing recommendation was first revised until its support was stable, the model called the product's loop, and so shared its limit of four rounds and its stopping rule.
The model now repeats its own single revision until the whole content is equal, without a limit, and fails if the revisions cycle or end in a withdrawal.
