extends: base.yaml
syncs: {client: plain}
