package com.cireda.ledger.log.raft;

import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.format.Protos;
import com.cireda.ledger.log.format.proto.PeerAddress;
import java.util.Collection;
import java.util.List;
import org.apache.ratis.protocol.RaftPeer;

/** Conversions between {@link Peer} and Ratis's types. */
final class RaftPeers {
  private RaftPeers() {}

  static List<RaftPeer> toRaftPeers(List<Peer> peers) {
    return peers.stream()
        .map(peer ->
            RaftPeer.newBuilder()
                .setId(peer.nodeId())
                .setAddress(peer.host() + ":" + peer.port())
                .build())
        .toList();
  }

  static Peer toPeer(RaftPeer peer) {
    String address = peer.getAddress();
    int separator = address.lastIndexOf(':');
    return new Peer(
        peer.getId().toString(),
        address.substring(0, separator),
        Integer.parseInt(address.substring(separator + 1)));
  }

  static List<PeerAddress> toAddresses(Collection<RaftPeer> peers) {
    return Protos.toAddresses(peers.stream().map(RaftPeers::toPeer).toList());
  }
}
