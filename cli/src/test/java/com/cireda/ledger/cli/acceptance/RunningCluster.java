package com.cireda.ledger.cli.acceptance;

import com.cireda.ledger.client.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;

/** A serving cluster that commands reach through {@code --dir}. */
public interface RunningCluster {
  Path getDirectory();

  default ClusterFile readClusterFile() throws IOException {
    return ClusterFile.read(getDirectory());
  }
}
