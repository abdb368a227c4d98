package com.cireda.ledger.cli.records;

import com.cireda.ledger.cli.operations.SharedNode;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Creates sources on the shared node. */
final class SourceFactory implements BeforeEachCallback, AfterEachCallback {
  private static final long SEED = Long.getLong("records.seed", 1);

  private Path directory;
  private Transport transport;
  private AdminClient admin;

  @Override
  public void beforeEach(ExtensionContext context) throws IOException {
    directory = SharedNode.getRunning(context).getDirectory();
    ClusterFile cluster = ClusterFile.read(directory);
    transport = new Transport(cluster.toTransportOptions());
    admin = new AdminClient(transport, cluster.adminToken());
  }

  @Override
  public void afterEach(ExtensionContext context) {
    transport.close();
  }

  TestSource createSource(RecordKind kind) {
    return new TestSource(admin, directory, kind.sourceKind);
  }

  static Random createRandom(RecordKind kind) {
    return new Random(31 * SEED + kind.name().hashCode());
  }
}
