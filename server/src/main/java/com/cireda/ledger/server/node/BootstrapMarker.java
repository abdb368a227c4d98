package com.cireda.ledger.server.node;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.io.file.ChecksummedFile;
import com.cireda.ledger.server.config.NodeConfig;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/**
 * Records that this history's one-time steps, such as those of a restore or an upgrade, have
 * completed under this engine version. No action may be logged before them.
 */
record BootstrapMarker(NodeConfig config) {
  boolean isPresent() throws IOException {
    return ChecksummedFile.readFile(getPath()).getText().equals(formatContent());
  }

  void writeMarker() throws IOException {
    ChecksummedFile.writeFile(getPath(), formatContent().getBytes(StandardCharsets.UTF_8));
  }

  private Path getPath() {
    return config.dataDir().resolve("bootstrapped");
  }

  private String formatContent() {
    return "history %s, engine %d\n"
        .formatted(config.resolveHistoryId(), EngineFeature.LATEST_VERSION);
  }
}
