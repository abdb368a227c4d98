package com.cireda.ledger.server.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.io.rpc.TlsFiles;
import com.cireda.ledger.server.archive.wire.ArchiveHead;
import com.cireda.ledger.server.archive.wire.ArchiveSegment;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.config.NodeConfig;
import com.cireda.ledger.server.topology.Topology;
import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchivedTopologyTest {
  private static final long ARCHIVED_VERSION = 5;
  private static final long ARCHIVED_TIME = 1000;

  private ArchivedTopology archived;

  @BeforeEach
  void writeArchive(@TempDir Path directory) throws Exception {
    Path keyFile = Files.writeString(directory.resolve("key"), ArchiveKeys.generateKey());
    String url = Files.createDirectory(directory.resolve("archive")).toString();
    var address = new NodeAddress("n1", "zone", "127.0.0.1", 1, 2, 3);
    var tls = new TlsFiles(directory, directory, directory);
    NodeConfig config =
        NodeConfig.withDefaults(
                address,
                directory,
                List.of(address),
                List.of("n1"),
                tls,
                "s".repeat(32),
                "a".repeat(32))
            .withSetting("archiveKeyFile", keyFile)
            .withSetting("archiveUrl", url);
    ArchiveHead head =
        ArchiveHead.newBuilder()
            .setHistoryId(config.resolveHistoryId().getOriginal().value())
            .setSegmentName("segment")
            .setLastSystemTime(ARCHIVED_TIME)
            .setTopology(ByteString.copyFrom(createTopology(ARCHIVED_VERSION).encode()))
            .build();
    try (var archive = new Archive(url, keyFile)) {
      archive.writeSegment(head.getSegmentName(), ArchiveSegment.getDefaultInstance());
      archive.writeHead(head);
    }
    archived = new ArchivedTopology(config, /* isEnabled= */ true);
  }

  @Test
  void oldDisksThatReachTheArchivedVersionByTheirOwnChangesStayOutdated() {
    archived.recordVersion(ARCHIVED_TIME + 1, ARCHIVED_VERSION - 2);
    archived.recordVersion(ARCHIVED_TIME + 2, ARCHIVED_VERSION + 1);

    archived.readVersionIfUnknown();

    assertThat(archived.isLaterThan(createTopology(ARCHIVED_VERSION + 1))).isTrue();
  }

  @Test
  void catalogThatCatchesUpWithTheArchivedVersionIsCurrent() {
    archived.recordVersion(ARCHIVED_TIME - 1, ARCHIVED_VERSION - 1);
    archived.readVersionIfUnknown();
    assertThat(archived.isLaterThan(createTopology(ARCHIVED_VERSION - 1))).isTrue();

    archived.recordVersion(ARCHIVED_TIME, ARCHIVED_VERSION);

    assertThat(archived.isLaterThan(createTopology(ARCHIVED_VERSION))).isFalse();
  }

  private static Topology createTopology(long version) {
    return new Topology(version, List.of(), List.of(), null, List.of(), List.of());
  }
}
