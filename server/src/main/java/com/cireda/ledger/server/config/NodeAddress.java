package com.cireda.ledger.server.config;

import com.cireda.ledger.io.rpc.Peer;
import java.util.regex.Pattern;

/**
 * A node's identity and the addresses that it advertises.
 *
 * @param zone failure domain; a partition's replicas are spread over zones
 * @param httpPort gateway port, for clients
 * @param logPort Raft port, for voters
 * @param peerPort port for partition queries, log tailing and checkpoint transfers
 */
public record NodeAddress(
    String id, String zone, String host, int httpPort, int logPort, int peerPort) {
  private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

  public NodeAddress {
    checkName("id", id);
    checkName("zone", zone);
    if (host == null || host.isBlank()) {
      throw new IllegalArgumentException("host of node " + id + " is missing");
    }
    checkPort("httpPort", httpPort);
    checkPort("logPort", logPort);
    checkPort("peerPort", peerPort);
  }

  /** Returns the base URL of the node's gateway. */
  public String toUrl() {
    return "https://" + host + ":" + httpPort;
  }

  public Peer toLogPeer() {
    return new Peer(id, host, logPort);
  }

  private static void checkName(String field, String value) {
    if (value == null || !NAME_PATTERN.matcher(value).matches()) {
      throw new IllegalArgumentException(field + " must match " + NAME_PATTERN + ": " + value);
    }
  }

  private static void checkPort(String field, int port) {
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException(field + " must be between 1 and 65535: " + port);
    }
  }
}
