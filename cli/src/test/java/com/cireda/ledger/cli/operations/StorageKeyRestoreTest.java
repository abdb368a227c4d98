package com.cireda.ledger.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.cli.operations.Fixture.Part;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.testing.KnownIssue;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restored cluster can unseal a tablet's actions only if it derives the same storage keys. */
@Tag("slow")
@Order(SharedCluster.BEFORE_START)
class StorageKeyRestoreTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"0.3.0, false", "0.2.0, true"})
  void aBackupFromBeforeTheUpgradeGivesTheSameKeyUnderAnotherAdminToken(
      String release, boolean hasDefinition) throws IOException {
    assertSameKey(release, hasDefinition);
  }

  @Test
  @KnownIssue(value = "TT5", failure = "the restored storage key")
  void aBackupWithoutAFingerprintGivesTheSameKeyWithoutItsDefinition() throws IOException {
    assertSameKey("0.2.0", false);
  }

  private void assertSameKey(String release, boolean hasDefinition) throws IOException {
    var fixture = new Fixture(Fixture.ROOT.resolve(release));
    Path backup = directory.resolve("backup");
    fixture.extractPart(Part.BACKUP, backup);
    var restoreArguments =
        new ArrayList<Object>(
            List.of("restore", "--backup", backup, "--clock=simulated", "--memory-budget-mib=64"));
    String expectedKey;
    try (var upgraded = new EmbeddedCluster(directory.resolve("upgraded"))) {
      fixture.extractData(Part.LOG, Fixture.configureNode(upgraded, "configure"));
      expectedKey = startAndFetchKey(upgraded);
      if (hasDefinition) {
        restoreArguments.addAll(List.of("--definition", rotateAdminToken(upgraded)));
      }
    }

    try (var restored = new EmbeddedCluster(directory.resolve("restored"))) {
      restored.configureCluster(1, restoreArguments.toArray());
      assertThat(startAndFetchKey(restored)).as("the restored storage key").isEqualTo(expectedKey);
    }
  }

  /** Returns the definition file, with the node's clusterSecret and a new adminToken. */
  private static Path rotateAdminToken(EmbeddedCluster cluster) throws IOException {
    Path file = cluster.getDirectory().resolve("definition.json");
    ObjectNode definition =
        Json.MAPPER
            .readValue(file.toFile(), ObjectNode.class)
            .put("clusterSecret", cluster.readConfig(Fixture.NODE_ID).clusterSecret())
            .put("adminToken", "rotated-".repeat(6));
    return Files.writeString(file, definition.toString());
  }

  private static String startAndFetchKey(EmbeddedCluster cluster) throws IOException {
    cluster.startNodes(Fixture.NODE_ID);
    cluster.waitUntilHealthy();
    var admin =
        new AdminClient(cluster.getTransport(), cluster.readConfig(Fixture.NODE_ID).adminToken());
    return new AdminClient(cluster.getTransport(), admin.registerDevice("tablet", "nurse"))
        .post("/v1/devices/tablet/storage-key", Map.of())
        .required("storageKey")
        .asText();
  }
}
