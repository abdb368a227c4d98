# 24 machines at full size

## Questions

One machine cannot hold these: six nodes with a twelfth of the members already took 8 minutes to load on 32 CPUs ([age](age.md)).

1. Does enrolment keep its rate up to 24M members, now that the apply loop reads no store per member? It ran at 14,000 a second before.
2. Does a second responder beside a slow one bring the p99 of `national` under 100 ms? Only separate machines differ in speed as real ones do.
3. Do 24 machines serve six times the syncs of 3?

The smallest cluster for the first two is the scenario's own: 24 servers of 4 cores, and 4 load machines of 8.
