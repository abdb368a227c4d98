package com.cireda.ledger.engine.apply;

import com.cireda.ledger.engine.Position;
import org.jspecify.annotations.Nullable;

/**
 * A committed entry's slice for one partition.
 *
 * @param logOffset the bytes that its reader had taken from the log at that entry
 * @param receivedNanos when it was read, on the host's monotonic clock
 * @param gatewayId the node that expects a sync's rows from this replica, if any
 */
public record SliceTask(
    Position position,
    SliceOutline outline,
    long logOffset,
    long receivedNanos,
    @Nullable String gatewayId) {}
