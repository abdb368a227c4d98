package com.cireda.ledger.io.rpc;

/** A node and the address of one of its ports. */
public record Peer(String nodeId, String host, int port) {}
