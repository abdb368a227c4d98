package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static com.cireda.ledger.server.gateway.TestNode.getField;
import static com.cireda.ledger.server.gateway.TestNode.readField;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.rules.RuleInput;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.log.LogEntry;
import com.cireda.ledger.log.ReplicatedLog;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.HolderFacts;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.model.Slice;
import com.cireda.ledger.server.archive.Archive;
import com.cireda.ledger.server.archive.ArchiveKeys;
import com.cireda.ledger.server.archive.ArchiveRestore;
import com.cireda.ledger.server.archive.RestorePlan;
import com.cireda.ledger.server.replica.LocalReplicas;
import com.cireda.ledger.server.replica.ReplicaSupervisor;
import com.cireda.ledger.server.replica.StoreDirectory;
import com.cireda.ledger.store.StorageEngine;
import com.cireda.ledger.store.Store;
import com.cireda.ledger.testing.Polling;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The rules throw for every chart that has a record with the id {@code defect}, and for any weight.
 */
class SuspensionTest {
  private static final Polling POLLING = new Polling(Duration.ofMillis(50), Duration.ofMinutes(1));

  private volatile boolean isDefective = true;

  @Test
  void failingMemberIsSuspendedAndLaterRepairedWithoutLoss() throws Exception {
    try (var node = new TestNode()) {
      plantDefect(node);
      activateRules(node, "defective");
      var patient = new TestPatient(node, "failing");
      var tablet = new TestTablet(node, patient);
      JsonNode payload = tablet.downloadPayload();
      assertThat(tablet.sendAcceptance(1, payload).getText("/results/0/outcome"))
          .isEqualTo("applied");

      patient.reportEgfr("defect", 1, 25, node.getSystemTime());
      waitUntilSuspended(node, "failing");

      JsonNode suspended = tablet.downloadPayload();
      assertThat(suspended.required("recommendations")).isEmpty();
      assertThat(suspended.required("cannotAssess")).hasSize(12);
      JsonNode result = tablet.sendAcceptance(2, payload).json().at("/results/0");
      assertThat(result.path("reason").asText()).isEqualTo("withdrawn");
      assertThat(result.toString()).contains("suspension");
      patient.reportEgfr(2, 19);
      String pastUri = "/v1/members/failing/recommendations?asOf=" + node.getSystemTime();
      JsonNode past = node.get(pastUri, ADMIN).json();

      isDefective = false;
      activateRules(node, "repaired");
      POLLING.waitUntil(
          "the member is evaluated again",
          () ->
              !node.get("/v1/members/failing/recommendations", ADMIN)
                  .json()
                  .get("recommendations")
                  .isEmpty());

      assertThat(node.get("/v1/status", ADMIN).json().get("warnings").toString())
          .doesNotContain("suspended");
      assertThat(node.get(pastUri, ADMIN).json()).isEqualTo(past);
      assertThat(node.get("/v1/reviews?memberId=failing", ADMIN).listTexts("/items", "cause"))
          .as("the reviews of the conflict, and of the correction during the suspension")
          .containsExactlyInAnyOrder("conflict", "retraction");
    }
  }

  @Test
  void findingThatFailsGoesToReviewAndItsMemberIsSuspended() throws Exception {
    try (var node = new TestNode()) {
      plantDefect(node);
      activateRules(node, "defective");
      var tablet = new TestTablet(node, new TestPatient(node, "failing"));
      String body =
          """
          {'actions': [{'sequence': 1, 'kind': 'observe', 'memberId': 'failing', 'packageId': %s,
            'occurredAt': '%s', 'observation': {'type': 'vital', 'system': 'http://loinc.org',
            'code': '29463-7', 'value': 77, 'unit': 'kg'}}]}
          """
              .formatted(tablet.downloadPayload().get("packageId"), node.getSystemTime());

      var _ = node.tryPost("/v1/devices/" + tablet.deviceId + "/sync", tablet.token, body);
      waitUntilSuspended(node, "failing");

      assertThat(tablet.sendSync(body).getText("/results/0/reason")).isEqualTo("memberSuspended");
      assertThat(tablet.downloadPayload().required("recommendations")).isEmpty();
      var reviews = node.get("/v1/reviews?memberId=failing", ADMIN);
      assertThat(reviews.listTexts("/items", "cause")).containsExactly("conflict");
      assertThat(reviews.http().body()).contains("29463-7");
    }
  }

  @Test
  void retractionDuringASuspensionFlagsTheRepairedMember() throws Exception {
    try (var node = new TestNode()) {
      plantDefect(node);
      activateRules(node, "defective");
      var patient = new TestPatient(node, "failing");
      var tablet = new TestTablet(node, patient);
      String template =
          """
          {'actions': [{'sequence': %%d, 'kind': '%%s', 'memberId': 'failing', 'packageId': %s,
            'occurredAt': '%s', 'observation': {'type': 'allergy',
            'system': 'http://www.nlm.nih.gov/research/umls/rxnorm', 'code': '6809'}}]}
          """
              .formatted(tablet.downloadPayload().get("packageId"), node.getSystemTime());
      assertThat(tablet.sendSync(template.formatted(1, "observe")).getText("/results/0/outcome"))
          .isEqualTo("applied");
      patient.reportEgfr("defect", 1, 25, node.getSystemTime());
      waitUntilSuspended(node, "failing");
      assertThat(tablet.sendSync(template.formatted(2, "retract")).getText("/results/0/reason"))
          .isEqualTo("memberSuspended");

      isDefective = false;
      activateRules(node, "repaired");
      POLLING.waitUntil(
          "the member is evaluated again",
          () -> !tablet.downloadPayload().required("recommendations").isEmpty());

      assertThat(tablet.downloadPayload().required("cannotAssess").toString())
          .contains("The retraction of a visit finding awaits review");
    }
  }

  @Test
  void suspendedMemberIsPreviewedAndMergedWithoutHaltingItsPartition() throws Exception {
    try (var node = new TestNode(config -> config.withSetting("partitionCount", 1))) {
      plantDefect(node);
      activateRules(node, "defective");
      var _ = new TestPatient(node, "survivor");
      var otherTablet = new TestTablet(node, new TestPatient(node, "other"));
      new TestPatient(node, "failing").reportEgfr("defect", 1, 25, node.getSystemTime());
      waitUntilSuspended(node, "failing");
      String bundle = node.get("/v1/rules/bundled", ADMIN).getText("/bundle");

      assertThat(node.send("POST", "/v1/rules/preview", ADMIN, bundle).status()).isEqualTo(200);
      node.post(
          "/v1/identity/merges",
          ADMIN,
          "{'changeId': 'merge', 'fromMemberId': 'failing', 'intoMemberId': 'survivor', 'reason': 'duplicate'}");

      waitUntilSuspended(node, "survivor");
      assertThat(otherTablet.downloadPayload().required("recommendations")).isNotEmpty();
      assertThat(node.get("/v1/reviews", ADMIN).listTexts("/items", "cause"))
          .contains("incompleteScan");
    }
  }

  /** An append of 64 KiB always compacts the chart, and this block cannot be parsed. */
  @Test
  void chartThatCannotBeWrittenSuspendsOnlyItsMember() throws Exception {
    try (var node = new TestNode(config -> config.withSetting("partitionCount", 1))) {
      var patient = new TestPatient(node, "failing");
      var tablet = new TestTablet(node, patient);
      var otherTablet = new TestTablet(node, new TestPatient(node, "other"));
      JsonNode payload = tablet.downloadPayload();

      commitBlock(node, ByteString.copyFrom(new byte[65_536]));
      waitUntilSuspended(node, "failing");

      assertThat(otherTablet.downloadWithChart().required("recommendations")).isNotEmpty();
      patient.reportEgfr(2, 19);
      assertThat(tablet.sendAcceptance(1, payload).getText("/results/0/reason"))
          .isEqualTo("withdrawn");
      assertThat(tablet.downloadWithChart().required("cannotAssess")).hasSize(12);
    }
  }

  /** The slice names no activation of rules, so its append calls the defective rules. */
  @Test
  void factsAppendedDuringAChartSuspensionAreReadAfterTheRepair() throws Exception {
    try (var node = new TestNode(config -> config.withSetting("partitionCount", 1))) {
      plantDefect(node);
      activateRules(node, "defective");
      var patient = new TestPatient(node, "failing");
      var weight =
          Fact.newBuilder()
              .setSourceId(patient.labId)
              .setPatientId("failing")
              .setRecordId("weight")
              .setRevision(1)
              .setType(Fact.Type.VITAL)
              .setSystem("http://loinc.org")
              .setCode("29463-7");
      commitBlock(node, ChartBlock.newBuilder().addFacts(weight).build().toByteString());
      waitUntilSuspended(node, "failing");
      patient.reportEgfr(2, 19);

      isDefective = false;
      activateRules(node, "repaired");
      String recommendationsUri = "/v1/members/failing/recommendations";
      POLLING.waitUntil(
          "the member is evaluated again",
          () -> !node.get(recommendationsUri, ADMIN).json().get("recommendations").isEmpty());

      assertThat(node.get("/v1/members/failing/facts", ADMIN).listTexts("/facts", "recordId"))
          .containsExactlyInAnyOrder("order", "egfr", "weight");
      assertThat(node.get(recommendationsUri, ADMIN).json().findValuesAsText("revision"))
          .as("the revisions of the order, and of the eGFR corrected during the suspension")
          .containsExactlyInAnyOrder("1", "2");
    }
  }

  /** The replay has no defect, so it would evaluate a member whose suspension it did not know. */
  @Test
  @Tag("slow")
  void anArchiveRestoresTheRowsOfASuspension(@TempDir Path directory) throws Exception {
    String url = Files.createDirectory(directory.resolve("archive")).toString();
    Path keyFile = Files.writeString(directory.resolve("key"), ArchiveKeys.generateKey());
    try (var archive = new Archive(url, keyFile);
        var node =
            new TestNode(config ->
                config
                    .withSetting("partitionCount", 1)
                    .withSetting("archiveKeyFile", keyFile.toString())
                    .withSetting("archiveUrl", url))) {
      POLLING.waitUntil(
          "the archive has a checkpoint", () -> canRestore(archive, OptionalLong.empty()));
      plantDefect(node);
      activateRules(node, "defective");
      var patient = new TestPatient(node, "failing");
      var tablet = new TestTablet(node, patient);
      JsonNode payload = tablet.downloadPayload();
      patient.reportEgfr("defect", 1, 25, node.getSystemTime());
      waitUntilSuspended(node, "failing");
      assertThat(tablet.sendAcceptance(1, payload).getText("/results/0/reason"))
          .isEqualTo("withdrawn");
      var replicas =
          (LocalReplicas) readField(node.findComponent(ReplicaSupervisor.class), "replicas");
      long suspendedTime = replicas.getCatalog().getProgress().systemTime();
      isDefective = false;
      activateRules(node, "repaired");
      POLLING.waitUntil(
          "the member is evaluated again",
          () -> !tablet.downloadPayload().required("recommendations").isEmpty());
      long repairedTime = replicas.getCatalog().getProgress().systemTime();
      POLLING.waitUntil(
          "the archive has the repair", () -> canRestore(archive, OptionalLong.of(repairedTime)));

      // The entry that records the suspension follows its start.
      long failureTime = replicas.getTopology().suspensions().getFirst().startTime();
      for (long time : List.of(failureTime, suspendedTime, repairedTime)) {
        Path backup = Files.createDirectory(directory.resolve("backup-" + time));
        ArchiveRestore.writeBackup(
            archive, RestorePlan.read(archive, OptionalLong.of(time)), false, backup);
        try (var engine = new StorageEngine(64 << 20, 1, () -> {}, directory.resolve("lib"));
            Store restored = new StoreDirectory(backup, engine).openStore(0)) {
          assertThat(readEvents(restored, time))
              .isNotEmpty()
              .isEqualTo(readEvents(replicas.findPartition(0).getStore(), time));
        }
      }
    }
  }

  private static boolean canRestore(Archive archive, OptionalLong until) {
    try {
      var _ = RestorePlan.read(archive, until);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static List<MemberEvent> readEvents(Store store, long asOf) {
    return ImmutableList.copyOf(
        FlatEvent.parseRows(
            store.scan(
                Table.EVENTS,
                Keys.encode("failing"),
                Keys.encode("failing", asOf + 1),
                1000,
                false)));
  }

  /** Commits {@code block} to the chart of the member {@code failing}, in partition 0. */
  private static void commitBlock(TestNode node, ByteString block) throws Exception {
    var facts = HolderFacts.newBuilder().setHolder("failing").setBlock(block);
    ByteBuffer slice = ByteBuffer.wrap(Slice.newBuilder().addFacts(facts).build().toByteArray());
    node.findComponent(ReplicatedLog.class)
        .submit(
            new LogEntry(
                List.of(), List.of(), List.of(new com.cireda.ledger.log.Slice(0, slice)), null))
        .join();
  }

  private static void waitUntilSuspended(TestNode node, String memberId) {
    POLLING.waitUntil(
        "the member is suspended and its partition serves",
        () -> {
          JsonNode status = node.get("/v1/status", ADMIN).json();
          return status.get("warnings").toString().contains("member " + memberId + " is suspended")
              && status.get("waitingFor").isEmpty();
        });
    POLLING.waitUntil(
        "the metrics count the member",
        () ->
            node.get("/metrics", null)
                .http()
                .body()
                .matches("(?s).*cireda_suspended_members [1-9].*"));
  }

  private static void activateRules(TestNode node, String comment) {
    String bundle = node.get("/v1/rules/bundled", ADMIN).getText("/bundle") + "\n# " + comment;
    assertThat(node.send("POST", "/v1/rules/activate", ADMIN, bundle).status()).isEqualTo(200);
  }

  /** Wraps the node's cached compiler, because a compilation in apply would delay every request. */
  @SuppressWarnings("unchecked")
  private void plantDefect(TestNode node) throws ReflectiveOperationException {
    Object supervisor = node.findComponent(ReplicaSupervisor.class);
    var replicas = (LocalReplicas) readField(supervisor, "replicas");
    Object rules = replicas.getCatalog().getCatalog().getEnvironments().getRuleHistory();
    var compiler = (Function<String, RuleBundle>) readField(rules, "compiler");
    getField(rules, "compiler").set(rules, compiler.andThen(this::addDefect));
  }

  private RuleBundle addDefect(RuleBundle bundle) {
    return Reflection.newProxy(
        RuleBundle.class,
        (_, method, arguments) -> {
          if (isDefective
              && method.getName().equals("prepareRules")
              && ((RuleInput) arguments[0])
                  .facts().stream().anyMatch(fact -> fact.getRecordId().equals("defect"))) {
            throw new IllegalStateException("planted defect");
          }
          if (isDefective
              && method.getName().equals("isRelevant")
              && arguments[0] instanceof Fact fact
              && fact.getCode().equals("29463-7")) {
            throw new IllegalStateException("planted defect");
          }
          Object result = method.invoke(bundle, arguments);
          return result instanceof RuleBundle derived ? addDefect(derived) : result;
        });
  }
}
