package com.cireda.ledger.log.cluster;

import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.format.proto.NodeStatus;

/** A node's status, with the monotonic times at which it was requested and received. */
public record StatusReport(Peer peer, NodeStatus status, long requestedNanos, long receivedNanos) {}
