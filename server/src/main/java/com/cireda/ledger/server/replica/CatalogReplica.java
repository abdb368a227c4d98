package com.cireda.ledger.server.replica;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.catalog.CacheSizes;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.catalog.Environments;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.log.CommittedEntry;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.server.topology.Topology;
import com.cireda.ledger.server.transport.wire.EntryControl;
import com.cireda.ledger.store.Store;
import com.cireda.ledger.store.WriteSet;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.util.function.Function;

/** The catalog and the topology, which every node stores together. One thread applies. */
public final class CatalogReplica extends Replica {
  public static final CacheSizes CACHE_SIZES = new CacheSizes(Runtime.getRuntime().maxMemory());

  private final Catalog catalog;
  private volatile Topology topology = Topology.NONE;
  private boolean hasFinalSuspensions;

  CatalogReplica(Store store, int partitionCount, Function<String, RuleBundle> compiler) {
    super(CATALOG_ID, store);
    // Opening the catalog compiles its rules, which may need the later engine.
    EntryControls.requireSupported(
        Environments.readEngineVersion(store, store.getState().position().systemTime()));
    catalog =
        new Catalog(store, store.getState().position(), partitionCount, compiler, CACHE_SIZES);
    byte[] stored = store.getAttachment();
    if (stored != null) {
      setTopology(decodeTopology(stored));
    }
  }

  public Catalog getCatalog() {
    return catalog;
  }

  public Topology getTopology() {
    return topology;
  }

  @Override
  public Position getProgress() {
    return catalog.getPosition();
  }

  /** Applies the next entry, or ignores one that the store already contains. */
  void applyEntry(CommittedEntry entry, EntryControl control)
      throws InvalidProtocolBufferException {
    if (entry.index() <= catalog.getPosition().index()) {
      return;
    }
    var position = new Position(entry.index(), entry.systemTimeMicros());

    ByteString encodedTopology = control.getTopology();
    boolean raisesEngineVersion =
        control.getEngineVersion()
            > catalog.getEnvironments().get(position.systemTime()).engineVersion();
    ByteBuffer broadcast = entry.broadcast();
    if (broadcast != null || raisesEngineVersion || !encodedTopology.isEmpty()) {
      var writes = new WriteSet();
      Topology nextTopology = topology;
      if (!encodedTopology.isEmpty()) {
        Topology proposed = decodeTopology(encodedTopology.toByteArray());
        nextTopology = proposed.withEntryTime(position.systemTime());
        // An earlier release's encoding is stored unchanged.
        writes.putAttachment(
            nextTopology.equals(proposed) ? encodedTopology.toByteArray() : nextTopology.encode());
      }
      CatalogChange change =
          broadcast == null
              ? CatalogChange.getDefaultInstance()
              : CatalogChange.parseFrom(broadcast);
      if (raisesEngineVersion) {
        change = change.toBuilder().setEngineVersion(control.getEngineVersion()).build();
      }
      catalog.applyChange(position.systemTime(), change, writes);
      commitWrites(position, writes);
      setTopology(nextTopology);
    }
    catalog.advancePosition(position);
  }

  /** For a replay in which partitions advance with this catalog, and so precede its suspensions. */
  void setFinalSuspensions(Topology last) {
    catalog.getSuspensions().replaceSuspensions(last.suspensions());
    hasFinalSuspensions = true;
  }

  private void setTopology(Topology next) {
    if (!hasFinalSuspensions && !next.suspensions().equals(topology.suspensions())) {
      catalog.getSuspensions().replaceSuspensions(next.suspensions());
    }
    topology = next;
  }

  private Topology decodeTopology(byte[] encoded) {
    Topology decoded = Topology.decode(encoded);

    if (decoded.placements().size() != catalog.getPartitionCount()) {
      throw new ReplicaException(
          ReplicaException.Reason.INCOMPATIBLE,
          "the cluster has %d partitions and this node's partitionCount is %d"
              .formatted(decoded.placements().size(), catalog.getPartitionCount()));
    }
    return decoded;
  }
}
