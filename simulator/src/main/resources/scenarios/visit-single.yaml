# `visit-capacity` with only the syncs that cover one member.
extends: visit-capacity
syncs:
  perSecond: 2000
  visit:
    sizes: [{memberCount: 1, share: 1}]
