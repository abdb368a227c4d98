package com.cireda.ledger.server.replica;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.store.StorageEngine;
import com.cireda.ledger.store.Store;
import com.cireda.ledger.store.WriteSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A replica of partition 0 that applies no entry, and in which one member is pending. */
public final class PendingReplica implements AutoCloseable {
  private final StorageEngine engine;
  private final CatalogReplica catalog;
  private final PartitionReplica replica;

  public PendingReplica(Path root, String memberId) throws IOException {
    engine = new StorageEngine(64 << 20, 64, () -> {}, root);
    var directory = new StoreDirectory(root, engine);
    catalog = new CatalogReplica(directory.openOrCreate(-1), 1, RuleBundles::compile);
    Store store = directory.openOrCreate(0);
    var writes = new WriteSet();
    writes.put(Table.PENDING, Keys.encode(memberId), new byte[0]);
    store.commit(new Position(1, 1), writes);
    var context =
        new ApplyContext(
            1,
            RuleBundles::compile,
            Runnable::run,
            Runnable::run,
            SyncRowSink.NONE,
            (_, _) -> List.of());
    replica = new PartitionReplica(0, store, catalog.getCatalog(), context, 1);
  }

  public PartitionReplica getReplica() {
    return replica;
  }

  public Catalog getCatalog() {
    return catalog.getCatalog();
  }

  @Override
  public void close() {
    List.of(replica, catalog).forEach(Replica::close);
    engine.close();
  }
}
