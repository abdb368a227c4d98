# A fixed rate on a tenth of the population, for the CPU time of a sync.
extends: capacity
scale: 0.1
syncs: {perSecond: 600, seconds: 15}
search: {enabled: false}
