extends: visit-days
syncs: {seconds: 20}
