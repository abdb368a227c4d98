package com.cireda.ledger.cli.operations;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.cli.acceptance.Facts;
import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** One embedded node, which a test can replace with a restore of its last backup. */
public final class RestorableCluster implements AutoCloseable {
  private final Path directory;
  private final Instant startTime = Instant.now();
  private EmbeddedCluster cluster;
  private AdminClient admin;
  private String adminToken;
  private String backupPath;
  private int nameCount;

  public RestorableCluster(Path directory, Object... options) throws IOException {
    this.directory = directory;
    startCluster(
        ObjectArrays.concat(
            new Object[] {"configure", "--partitions=2", "--memory-budget-mib=64"},
            options,
            Object.class));
  }

  public AdminClient getAdmin() {
    return admin;
  }

  public Path getDirectory() {
    return cluster.getDirectory();
  }

  public Transport getTransport() {
    return cluster.getTransport();
  }

  void sendRequest(String method, String path, Object body) {
    getTransport().execute(Request.of(method, path, adminToken, body));
  }

  /** Enrols a member with an alert, whom the clinician of the same {@code id} visits. */
  void createCaseload(String id) {
    admin.putSource("lab", Source.of("lab"));
    admin.enrollMembers(
        List.of(new Member(id, id, "1950", "female", null, List.of(new Identifier("lab", id)))));
    admin.post(
        "/v1/visits",
        Map.of(
            "visits",
            List.of(Map.of("visitId", id, "clinicianId", id, "memberId", id, "start", startTime))));
    sendEgfr(id, 1);
  }

  /** Each {@code revision} supersedes the member's alert. */
  void sendEgfr(String memberId, int revision) {
    var facts = new Facts(memberId, startTime);
    new FeedClient(getTransport(), "lab", admin.getSourceToken("lab"))
        .sendBatch(
            ObservationBatch.of(
                List.of(
                    facts.createOrder(Facts.METFORMIN),
                    facts.createEgfr(revision, 25 - revision / 100.0)),
                null));
  }

  void splitMember(String changeId, String memberId, String targetId) {
    admin.post(
        "/v1/identity/splits",
        Map.of(
            "changeId",
            changeId,
            "memberId",
            memberId,
            "identifiers",
            List.of(new Identifier("lab", memberId)),
            "intoMemberId",
            targetId,
            "reason",
            "Another person"));
  }

  /** Restarts the node with {@code clusterSecret}, and leaves the definition unchanged. */
  void replaceSecret(String clusterSecret) throws IOException {
    Path file = getDirectory().resolve("n1/node.json");
    Files.writeString(
        file,
        Files.readString(file).replace(cluster.readConfig("n1").clusterSecret(), clusterSecret));
    cluster.restartNodes("n1");
    cluster.waitUntilHealthy();
  }

  /** Returns its directory. */
  String createBackup() {
    backupPath =
        CommandResult.runCommand(
                "cluster", "backup", "--dir", getDirectory(), "--node=n1", "b" + ++nameCount)
            .requireSuccess()
            .output()
            .strip()
            .split("  as of ", -1)[0];
    return backupPath;
  }

  /** Ends all tokens but the admin's. */
  void restoreBackup() throws IOException {
    restoreBackup(backupPath);
  }

  /** Restores a backup of this cluster or of one that it replaced. */
  void restoreBackup(String path, Object... options) throws IOException {
    cluster.close();
    startCluster(
        ObjectArrays.concat(
            new Object[] {
              "restore", "--backup", path, "--definition", getDirectory().resolve("definition.json")
            },
            options,
            Object.class));
  }

  void confirmRestore() throws IOException {
    cluster.confirmRestore();
  }

  @Override
  public void close() throws IOException {
    cluster.close();
  }

  private void startCluster(Object... arguments) throws IOException {
    cluster = new EmbeddedCluster(directory.resolve("cluster-" + ++nameCount));
    cluster.configureCluster(1, arguments);
    cluster.startNodes("n1");
    cluster.waitUntilHealthy();
    adminToken = cluster.readConfig("n1").adminToken();
    admin = new AdminClient(getTransport(), adminToken);
  }
}
