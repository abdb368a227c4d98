# Patient matching

## Problem

In a trial with five feeds, none of 6,004 patients was linked, although all had the roster's name and birth date, and half its Medicare or Social Security number.
A missed link hides a result. A false link is worse: it gives one person another's alert, and flags nobody.

## Where the comparison runs

| Option | Verdict |
|---|---|
| In the catalog's apply | Not built. Every sync waits behind that thread, and a comparison takes several scans. |
| Only in the request | Not built. An enrolment of 10,000 members would link an unbounded number of patients, and two gateways can each miss the other's half. |
| Only in a background matcher | Not built. Each patient's first facts would then have to move between partitions. |
| **A queue in the catalog, one matcher, and a shortcut in the request** | The entry that changes a person queues the task, so no order of arrival loses it. Links and grades are logged. |

Both paths call `AutomaticLinks`. The flag stays derived on reading, so a backlog hides nothing.

The member index has one row per key and member, without a value. A list per key would make a lookup one read, but 100,000 test members of one name would make it unbounded.
Both indexes only grow, and a reader checks each row as of its own time.

The catalog lists the patients with candidates, and a page compares them again. Storing each pair would need an update at every edit of either side.
Members are compared with each other only if they share a number: in the benchmarks' population over half have a namesake of the same birth date.

## What went wrong

The first policy passed its own cases, and each of these was found afterwards, by generated data or by a model tester.

| Guess | Counterexample | Now |
|---|---|---|
| With the number and birth date, one typing error is safe | 7 false links in 200,000: Tamika and Tanika, twins with one number | The roster is the dictionary. A spelling that another member has is a name. |
| The same holds for a middle name | Mary Jean and Mary Joan; Ji Woo and Ji Soo | Middle names must be equal. HL7's was not even read. |
| An omitted middle name needs no look at other members | Mary Fox beside her twin Mary Ann Fox | Only the same words skip that. |
| Only the family name changes | Okafor Chidi and Okafor Ngozi; Kim Ji Woo | The last words must be recognizable as family names. |
| A nickname is the same name | 1 false link in 250,000 on a fresh seed: Ann and Nancy | A name of its own is no nickname, and a source's second id needs the same name. |
| A link, once right, stays right | A correction of the number renamed the member; a split left the patient behind | Either side's change opens a quarantine item in its own entry. |
| Writers of a number should claim it exclusively | Every batch had the same unknown placeholder, so concurrent batches conflicted | Writers share the claim, and a link takes it exclusively. |

## A twin who is no member (PM5)

If only one twin is a member, the roster shows no rival. Each kind of evidence was considered for a record with the sibling's number and an inexact name.

| Evidence | Use |
|---|---|
| Another sex | It already prevented the link. |
| A second number that differs | It prevented the link of a nickname, but not of an omitted middle name, and was ignored if it arrived after the link. Now it counts in all those cases. |
| A stated multiple birth, on either side | No format read it. Now only the member's exact name links, and a later statement flags an earlier link. |
| The birth order | Not compared. Some senders give everyone the order 1, so agreement shows nothing. |
| A nickname, an omitted middle name or a typing error alone | Not used. Over a third of the generator's patients have an inexact name, against a goal of 99% linked. |
| A missing name alone | Not used. A claims file often has a number, a birth date and no name. Each of its patients would become a probable candidate, and so flag a member. |

The first version compared the patient with the member only. Trying every order of arrival showed that two patients who wait for one enrolment are linked in one entry,
so that neither sees the other's multiple birth. The other holders of the number are now read too.

With 200,000 patients of seed 1, whose records state no multiple birth, 99.24% of the intact were linked and none falsely. When the generator marked every twin, 1.5% of its people,
that fell to 98.68%, below the goal: 509 more patients went to a steward. Exempting a member whose twin is a member too would recover most of them. It was not built, because a triplet,
or a stranger of the same family name and birth date, would then switch the protection off.

Without such evidence the record equals a true record of the member, and PM5 remains. The generator's twins always have their distinguishing name.

## Measurements

`benchmarks/time-matching`, on one node with a 1 GiB heap and four CPUs of a saturated machine, so the times are upper bounds. The generator and the policy have
one author, a model, and the policy was tuned on seed 1. "Intact" patients have their own number and birth date; the figure in parentheses includes those whose number a relative presents too.

| Policy, with 200,000 patients | False links | Intact linked | Others offered | False probable; possible |
|---|---|---|---|---|
| First | 7 | (98.72%) | 99.16% | 599; 9,141 |
| Spellings checked against the roster | 0 | 99.27% | 99.17% | 606; 9,141 |
| Middle names and name order, on a harder generator | 0 | 98.69% (98.08%) | 98.93% | 548; 7,277 |
| Family-first names compared as such | 0 | 99.04% (98.42%) | 99.21% | 541; 7,273 |
| A longer table of names, which then had the generator's nicknames | 0 | 99.27% (98.65%) | 99.40% | 541; 7,278 |

With the feed before the roster, the last row's counts were identical.

Grading by the family name's key first, with cheaper checks for placeholders, cut the matcher's CPU time for that feed from 22.5 to 12.0 s. The two were not measured apart.

On the unused seed 39, with 2.4 million members and before the rule about Ann and Nancy, 1,000,328 patients got 439,580 links and no false one. 99.14% (98.85%) of the intact were linked,
and 99.41% of the others offered. There were 4,421 false probable candidates, and 409,442 false possible ones: at that size, many strangers share a given name and birth date.

After that rule, the seed that had linked Ann to Nancy gave no false link in 250,101 patients.

In the run with 2.4 million members, the median search took 3 to 9 ms and the longest of 600 took 44 ms. A feed of a million patients was saved in 245 s, and matched after 474 s.
On three quiet nodes of four CPUs it was 128 s and 335 s, against a goal of 300; the longest search took 74 ms, and the catalog had 510 MB.
The matcher is one thread; its tasks are independent, so that is the next thing to change. A roster that arrives second costs it five times as much as a feed that does.

The catalog's apply took about 40 µs per member or patient there, about half of it for these indexes. A request of 1,000 patients therefore holds back syncs for tens of milliseconds.
Smaller batches would shorten that, but multiply an import's round trips between zones. The effect on a storm was not measured.
