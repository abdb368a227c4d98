# 8,000 tablets download 20 packages each in 20 seconds, and a tenth of the versions are new to them.
# Set syncs.heldVersionShare to 0 to send every version.
syncs: {perSecond: 400, actionCount: 0, heldVersionShare: 0.9}
measureStorage: false
