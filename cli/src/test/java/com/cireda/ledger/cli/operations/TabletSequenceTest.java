package com.cireda.ledger.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import com.cireda.ledger.client.DeviceClient;
import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.tablet.MemoryTabletStorage;
import com.cireda.ledger.client.tablet.SyncReport;
import com.cireda.ledger.client.tablet.Tablet;
import com.cireda.ledger.client.tablet.TabletState;
import com.cireda.ledger.client.tablet.TabletStorage;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeded sequences of events on two installations of the Java tablet that share a device id. */
@Tag("slow")
@Order(SharedCluster.BEFORE_START)
class TabletSequenceTest {
  private static final int ROUND_COUNT = 3;
  private static final int STEPS_PER_PHASE = 25;
  private static final List<String> CLINICIAN_IDS = List.of("a", "b");

  private final List<Installation> installations = List.of(new Installation(), new Installation());
  private final Set<String> conflictNotes = new HashSet<>();
  private RestorableCluster cluster;
  private String assignedId = "a";
  private int stepCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void savesEachDecisionOnceAndShowsOnlyOwnPatients(long seed, @TempDir Path directory)
      throws IOException {
    var random = new Random(seed);
    try (var running = new RestorableCluster(directory)) {
      cluster = running;
      CLINICIAN_IDS.forEach(cluster::createCaseload);
      installations.forEach(Installation::signIn);
      for (int round = 0; round < ROUND_COUNT; round++) {
        runSteps(random);
        cluster.createBackup();
        runSteps(random);
        cluster.restoreBackup();
        installations.forEach(Installation::restartApp);
      }
      installations.forEach(Installation::signIn);
      checkSavedActions();
    }
  }

  private void runSteps(Random random) {
    for (int index = 0; index < STEPS_PER_PHASE; index++) {
      stepCount++;
      Installation installation = installations.get(random.nextInt(installations.size()));
      switch (random.nextInt(16)) {
        case 0 ->
            cluster
                .getAdmin()
                .post("/v1/credentials/revocations", Map.of("kind", "device", "id", "d"));
        case 1 -> {
          assignedId = CLINICIAN_IDS.get(1 - CLINICIAN_IDS.indexOf(assignedId));
          cluster.getAdmin().registerDevice("d", assignedId);
        }
        case 2, 3 -> cluster.sendEgfr(assignedId, stepCount + 1);
        case 4 -> installation.restartApp();
        case 5, 6 -> installation.signIn();
        case 7, 8 -> installation.loseReply();
        case 9, 10 -> installation.syncTablet();
        default -> installation.recordDecision();
      }
      installation.checkShownPatients();
    }
  }

  private void checkSavedActions() {
    List<JsonNode> actions =
        CLINICIAN_IDS.stream()
            .flatMap(id ->
                cluster
                    .getAdmin()
                    .getAllPages("/v1/members/" + id + "/actions", "actions")
                    .stream())
            .sorted(Comparator.comparingLong(action -> action.required("sequence").asLong()))
            .toList();
    for (Installation installation : installations) {
      assertThat(
              actions.stream()
                  .map(action -> action.required("note").asText())
                  .filter(installation.notes::contains))
          .isNotEmpty()
          .containsExactlyElementsOf(installation.notes);
    }
    assertThat(actions)
        .filteredOn(action -> conflictNotes.contains(action.required("note").asText()))
        .isNotEmpty()
        .noneMatch(action -> action.required("outcome").asText().equals("applied"));
  }

  private final class Installation implements TabletStorage {
    private final TabletStorage storage = new MemoryTabletStorage();
    private final List<String> notes = new ArrayList<>();
    private String clinicianId;
    private String token;
    private Tablet tablet;
    private boolean discardsReplies;

    void signIn() {
      clinicianId = assignedId;
      token = cluster.getAdmin().registerDevice("d", clinicianId);
      restartApp();
      assertThat(syncTablet().failure()).isNull();
      assertThat(tablet.countPendingActions()).isZero();
    }

    void restartApp() {
      tablet =
          new Tablet(
              new DeviceClient(cluster.getTransport(), "d", token), this, InstantSource.system());
    }

    void recordDecision() {
      if (!tablet.getPackages().isEmpty()) {
        notes.add("step " + stepCount);
        RestoredClientTest.recordDecision(tablet, notes.getLast());
      }
    }

    SyncReport syncTablet() {
      SyncReport report = tablet.sync();
      if (!report.isComplete()) {
        assertThat(report.failure()).hasMessageContaining("401");
      }
      tablet.getOutbox().stream()
          .filter(entry -> entry.result() != null && entry.result().outcome().equals("conflict"))
          .forEach(entry -> conflictNotes.add(entry.action().note()));
      return report;
    }

    void loseReply() {
      discardsReplies = true;
      tablet.sync();
      discardsReplies = false;
      restartApp();
    }

    /** A placeholder has an empty member id. */
    void checkShownPatients() {
      assertThat(
              Streams.concat(
                  tablet.getPackages().stream().map(view -> view.payload().memberId()),
                  tablet.getOutbox().stream().map(entry -> entry.action().memberId()),
                  tablet.getUnreadNotices().stream().map(SyncReply.Notice::memberId)))
          .as("the members shown at step %d", stepCount)
          .isSubsetOf(clinicianId, "");
    }

    @Override
    public TabletState loadState() {
      return storage.loadState();
    }

    @Override
    public void appendAction(Action action) {
      storage.appendAction(action);
    }

    @Override
    public void saveState(TabletState state) {
      if (discardsReplies
          && !Objects.equals(
              state.notices().receivedThrough(), loadState().notices().receivedThrough())) {
        throw new UncheckedIOException(
            new IOException("the app stopped before it stored the reply"));
      }
      storage.saveState(state);
    }
  }
}
