package com.cireda.ledger.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import com.cireda.ledger.server.config.NodeAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the {@code HOST[:PORT][@ZONE]} arguments of {@code cluster configure}. */
final class HostList {
  private static final Pattern ENTRY_PATTERN =
      Pattern.compile("(?<host>[A-Za-z0-9][A-Za-z0-9.-]*)(:(?<port>\\d{1,5}))?(@(?<zone>.+))?");
  private static final String DEFAULT_PORT = "8443";
  private static final String DEFAULT_ZONE = "default";

  private HostList() {}

  /** Returns the nodes n1, n2, ... in order; each uses PORT and the next two ports. */
  static List<NodeAddress> parseNodes(List<String> entries) {
    List<NodeAddress> nodes = new ArrayList<>();
    Set<String> endpoints = new HashSet<>();
    for (String entry : entries) {
      NodeAddress node = parseNode("n" + (nodes.size() + 1), entry);
      String host = node.host();
      for (int usedPort : List.of(node.httpPort(), node.logPort(), node.peerPort())) {
        if (!endpoints.add(host + ":" + usedPort)) {
          throw new IllegalArgumentException("two nodes use port " + usedPort + " of " + host);
        }
      }
      nodes.add(node);
    }
    return nodes;
  }

  static NodeAddress parseNode(String nodeId, String entry) {
    Matcher matcher = ENTRY_PATTERN.matcher(entry);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "expected HOST[:PORT][@ZONE] with a DNS name or IPv4 address: " + entry);
    }
    int port = Integer.parseInt(requireNonNullElse(matcher.group("port"), DEFAULT_PORT));
    String zone = requireNonNullElse(matcher.group("zone"), DEFAULT_ZONE);
    return new NodeAddress(nodeId, zone, matcher.group("host"), port, port + 1, port + 2);
  }
}
