package com.cireda.ledger.log.format;

import com.cireda.ledger.io.rpc.Peer;
import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.log.LogState;
import com.cireda.ledger.log.Slice;
import com.cireda.ledger.log.format.proto.Announcement;
import com.cireda.ledger.log.format.proto.LogPosition;
import com.cireda.ledger.log.format.proto.PeerAddress;
import com.cireda.ledger.log.format.proto.ReadReply;
import com.cireda.ledger.log.format.proto.StateSnapshot;
import com.cireda.ledger.log.format.proto.VoterSet;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Conversions between the API's records and their Protocol Buffers messages. */
public final class Protos {
  /** Raft's order of logs by completeness. */
  public static final Comparator<LogPosition> POSITION_ORDER =
      Comparator.comparingLong(LogPosition::getTerm).thenComparingLong(LogPosition::getIndex);

  public static final Comparator<Announcement> ANNOUNCEMENT_ORDER =
      Comparator.comparingLong(Announcement::getTerm).thenComparingLong(Announcement::getSequence);

  public static final LogPosition EMPTY_LOG = toPosition(0, -1);

  private Protos() {}

  public static LogPosition toPosition(long term, long index) {
    return LogPosition.newBuilder().setTerm(term).setIndex(index).build();
  }

  public static StateSnapshot toSnapshot(LogState state) {
    return StateSnapshot.newBuilder()
        .setIndex(state.index())
        .setSystemTimeMicros(state.systemTimeMicros())
        .setClockOffsetMicros(state.clockOffsetMicros())
        .putAllRegisters(state.registers())
        .build();
  }

  public static LogState toState(StateSnapshot snapshot) {
    return new LogState(
        snapshot.getIndex(),
        snapshot.getSystemTimeMicros(),
        snapshot.getClockOffsetMicros(),
        snapshot.getRegistersMap());
  }

  /** Sorts by node id, so that equal sets of peers give equal lists. */
  public static List<PeerAddress> toAddresses(Collection<Peer> peers) {
    return peers.stream()
        .sorted(Comparator.comparing(Peer::nodeId))
        .map(peer ->
            PeerAddress.newBuilder()
                .setNodeId(peer.nodeId())
                .setHost(peer.host())
                .setPort(peer.port())
                .build())
        .toList();
  }

  public static List<Peer> toPeers(List<PeerAddress> addresses) {
    return addresses.stream()
        .map(address -> new Peer(address.getNodeId(), address.getHost(), address.getPort()))
        .toList();
  }

  /** Returns the current voters and, during a change, the previous ones. */
  public static List<Peer> listMembers(VoterSet voters) {
    return Stream.of(voters.getCurrentList(), voters.getPreviousList())
        .flatMap(addresses -> toPeers(addresses).stream())
        .distinct()
        .toList();
  }

  /** Returns the members and the node whose addition is announced. */
  public static List<Peer> listPossibleVoters(VoterSet voters) {
    return Stream.concat(
            listMembers(voters).stream(), toPeers(voters.getAnnouncement().getAddedList()).stream())
        .distinct()
        .toList();
  }

  public static boolean isMember(VoterSet voters, String nodeId) {
    return listMembers(voters).stream().anyMatch(peer -> peer.nodeId().equals(nodeId));
  }

  public static byte[] encodeEntries(List<CommittedEntry> entries) {
    ReadReply.Builder reply = ReadReply.newBuilder();
    for (CommittedEntry entry : entries) {
      ReadReply.Entry.Builder encoded =
          ReadReply.Entry.newBuilder()
              .setIndex(entry.index())
              .setSystemTimeMicros(entry.systemTimeMicros())
              .setAdmitted(entry.admitted());
      for (Slice slice : entry.slices()) {
        encoded.addSlices(
            ReadReply.Slice.newBuilder()
                .setPartition(slice.partition())
                .setData(UnsafeByteOperations.unsafeWrap(slice.data())));
      }
      if (entry.broadcast() != null) {
        encoded.setBroadcast(UnsafeByteOperations.unsafeWrap(entry.broadcast()));
      }
      if (entry.control() != null) {
        encoded.setControl(UnsafeByteOperations.unsafeWrap(entry.control()));
      }
      reply.addEntries(encoded);
    }
    return reply.build().toByteArray();
  }

  /** Returns views of {@code bytes}, or empty if the reply reports a fork. */
  public static Optional<List<CommittedEntry>> decodeEntries(byte[] bytes) throws IOException {
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
    input.enableAliasing(true);
    ReadReply reply = ReadReply.parseFrom(input);
    return reply.getForked()
        ? Optional.empty()
        : Optional.of(reply.getEntriesList().stream().map(Protos::toEntry).toList());
  }

  /** Starts at position 0, like the parts that are read locally. */
  private static ByteBuffer toBuffer(ByteString bytes) {
    return bytes.asReadOnlyByteBuffer().slice();
  }

  private static CommittedEntry toEntry(ReadReply.Entry entry) {
    return new CommittedEntry(
        entry.getIndex(),
        entry.getSystemTimeMicros(),
        entry.getAdmitted(),
        entry.getSlicesList().stream()
            .map(slice -> new Slice(slice.getPartition(), toBuffer(slice.getData())))
            .toList(),
        entry.hasBroadcast() ? toBuffer(entry.getBroadcast()) : null,
        entry.hasControl() ? toBuffer(entry.getControl()) : null);
  }
}
