package com.cireda.ledger.server.replica;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.server.transport.wire.EntryControl;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Map;

/** The control part of log entries: the engine version, and sometimes a new topology. */
public final class EntryControls {

  private EntryControls() {}

  public static ByteBuffer encodePlain() {
    return ByteBuffer.wrap(createBuilder().build().toByteArray());
  }

  /** Asks each of {@code responders} to push the rows of its partitions to {@code gatewayId}. */
  public static ByteBuffer encodeSync(String gatewayId, Map<String, BitSet> responders) {
    EntryControl.Builder control = createBuilder().setGatewayId(gatewayId);
    responders.forEach((nodeId, partitions) ->
        control.putResponders(nodeId, ByteString.copyFrom(partitions.toByteArray())));
    return ByteBuffer.wrap(control.build().toByteArray());
  }

  public static ByteBuffer encode(Topology topology) {
    return ByteBuffer.wrap(
        createBuilder().setTopology(ByteString.copyFrom(topology.encode())).build().toByteArray());
  }

  private static EntryControl.Builder createBuilder() {
    return EntryControl.newBuilder().setEngineVersion(EngineFeature.LATEST_VERSION);
  }

  static EntryControl decode(CommittedEntry entry) throws InvalidProtocolBufferException {
    ByteBuffer encoded = entry.control();
    EntryControl control =
        encoded == null ? EntryControl.getDefaultInstance() : EntryControl.parseFrom(encoded);
    requireSupported(control.getEngineVersion());
    return control;
  }

  /** Refuses the work of a later engine, which this one might decide differently. */
  static void requireSupported(int engineVersion) {
    if (engineVersion > EngineFeature.LATEST_VERSION) {
      throw new ReplicaException(
          ReplicaException.Reason.INCOMPATIBLE,
          "the cluster has engine version %d and this release has %d; upgrade this node"
              .formatted(engineVersion, EngineFeature.LATEST_VERSION));
    }
  }
}
