package com.cireda.ledger.core.service;

import java.util.List;
import java.util.Map;

/**
 * A sync's committed entry.
 *
 * @param rowsByPartition what applying each slice returned; a partition is absent if no replica has
 *     pushed its rows in time
 */
public record SyncCommit(Cluster.Commit commit, Map<Integer, List<byte[]>> rowsByPartition) {}
