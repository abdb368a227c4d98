# No package is recorded in full, so the summaries must show the bug.
extends: visit-smoke
syncs: {seconds: 15, checkAllUpToPerSecond: 0, checkedShareAbove: 0}
