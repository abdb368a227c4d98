package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.archive.ArchiveKeys;
import com.cireda.ledger.server.archive.MockBucket;
import com.cireda.ledger.testing.Polling;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class SlowArchiveTest {
  /** Above the time for which a node keeps a checkpoint that nothing reads. */
  private static final Duration UPLOAD_DURATION = Duration.ofSeconds(33);

  @Test
  void aCheckpointOutlastsASlowUpload(@TempDir Path directory) throws Exception {
    Path keyFile = Files.writeString(directory.resolve("key"), ArchiveKeys.generateKey());
    var isFirstPart = new AtomicBoolean(true);
    try (var bucket =
            new MockBucket(key -> {
              if (key.startsWith("files/") && isFirstPart.getAndSet(false)) {
                Thread.sleep(UPLOAD_DURATION);
              }
            });
        var node =
            new TestNode(config ->
                config
                    .withSetting("partitionCount", 1)
                    .withSetting("archiveKeyFile", keyFile.toString())
                    .withSetting("archiveUrl", bucket.getUrl()))) {
      new Polling(Duration.ofMillis(250), Duration.ofMinutes(3))
          .waitUntil(
              "the archive has a checkpoint",
              () -> {
                String warnings =
                    node.get("/v1/status", ADMIN).json().required("warnings").toString();
                assertThat(warnings).doesNotContain("cannot write the checkpoint");
                return !warnings.contains("archive");
              });
      assertThat(isFirstPart).isFalse();
    }
  }
}
