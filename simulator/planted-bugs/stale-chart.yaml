extends: base.yaml
syncs: {chart: true}
