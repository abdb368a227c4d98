# `visit-storm` with a statement about each of a member's 12 drugs.
extends: visit-storm
syncs:
  visit: {statementCount: 12}
