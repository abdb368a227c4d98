# As sites, with one node per zone at 300 syncs/s.
extends: sites
cluster: {nodeCount: 3, cpusPerNode: 4}
syncs: {perSecond: 300}
