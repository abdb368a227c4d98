package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.Facts;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.transport.Request;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Loads that each reach several documented limits at once, with a source and a device of their own.
 */
final class LimitLoads {
  private static final int MAX_TEXT_LENGTH = 16_000;
  private static final int MAX_ACTION_COUNT = 1000;

  private final RecordingClient client;
  private final LopsidedFeed feed;
  private final Device device;
  private final Random random;

  private LimitLoads(RecordingClient client, long seed) {
    this.client = client;
    random = new Random(seed);
    String id = "limits-" + Long.toHexString(seed);
    feed = new LopsidedFeed(client, id, "clinic");
    device = Device.register(client, id);
  }

  static List<Runnable> createLoads(RecordingClient client, Random random) {
    return Stream.<Consumer<LimitLoads>>of(
            LimitLoads::syncLargeEvidence,
            LimitLoads::reuseLargeActions,
            LimitLoads::sendManyUnknownFields,
            LimitLoads::explainLargeConflicts,
            LimitLoads::editLargeCodeMap,
            LimitLoads::mergeLargeCharts)
        .<Runnable>map(load -> {
          var state = new LimitLoads(client, random.nextLong());
          return () -> load.accept(state);
        })
        .toList();
  }

  private void syncLargeEvidence() {
    createCaseload(200).forEach(patientId -> sendLargeResult(patientId, 2));
    assertThat(client.sendConcurrently(Collections.nCopies(4, device.createDownload())))
        .allMatch(outcome -> outcome.requireBody().has("visitsOmittedFrom"));
  }

  private void reuseLargeActions() {
    List<String> patientIds = createCaseload(100 + random.nextInt(30));
    var reused = new ArrayList<Object>();
    for (String patientId : patientIds) {
      reused.add(Map.of("sequence", reused.size() + 1));
      var action =
          Map.of(
              "sequence",
              reused.size(),
              "memberId",
              feed.formatMemberId(patientId),
              "photo",
              "x".repeat(8_000_000));
      uploadActions(device, List.of(action)).requireBody();
    }
    assertThat(uploadActions(device, reused).status()).isEqualTo(409);
  }

  private void sendManyUnknownFields() {
    ObjectNode action = Json.MAPPER.createObjectNode().put("sequence", 1);
    IntStream.range(0, 490_000).forEach(index -> action.put("_" + Integer.toString(index, 36), 1));
    List<Device> devices =
        IntStream.range(0, 12)
            .mapToObj(index -> Device.register(client, device.deviceId() + "-" + index))
            .toList();
    RecordingClient.sendConcurrently(devices, sender -> uploadActions(sender, List.of(action)))
        .forEach(Outcome::requireBody);
  }

  private void explainLargeConflicts() {
    LopsidedFeed.Tablet tablet = feed.createTablet("a");
    sendLargeResult("a", 2);
    tablet.downloadPackage();
    sendLargeResult("a", 3);
    assertThat(tablet.uploadActions(MAX_ACTION_COUNT, "n".repeat(random.nextInt(8000))))
        .isEqualTo("superseded");
    Request reviews =
        Request.get("/v1/reviews?memberId=" + feed.formatMemberId("a"), client.getAdminToken());
    client.sendConcurrently(Collections.nCopies(6, reviews)).forEach(Outcome::requireBody);
  }

  private void editLargeCodeMap() {
    for (int codeCount = 49_940; codeCount <= 50_000; codeCount++) {
      var mappings =
          IntStream.range(0, codeCount)
              .mapToObj(code ->
                  Map.of(
                      "system",
                      "urn:local",
                      "code",
                      "c" + code,
                      "targetSystem",
                      Facts.LOINC,
                      "targetCode",
                      "2951-2"));
      client.clearExchanges();
      client
          .send(
              Request.of(
                  "PUT",
                  feed.getSourcePath() + "/code-map",
                  client.getAdminToken(),
                  Map.of("mappings", mappings.toList())))
          .requireBody();
    }
  }

  private void mergeLargeCharts() {
    List<String> patientIds = IntStream.range(0, 12).mapToObj(index -> "p" + index).toList();
    String display = "d".repeat(random.nextInt(200));
    for (String patientId : patientIds) {
      feed.enrollMember(patientId, "First");
      feed.enrollMember(patientId + "-target", "First");
      for (int batch = 0; batch < 9; batch++) {
        String prefix = patientId + "-" + batch + "-";
        feed.sendRows(10_000, index -> feed.createWeight(patientId, prefix + index, 1, display))
            .requireBody();
      }
    }
    patientIds.forEach(patientId -> feed.mergeMembers(patientId, patientId + "-target"));
    for (String patientId : patientIds) {
      assertThat(
              client
                  .send(feed.createRead(patientId + "-target", "facts?limit=1"))
                  .requireBody()
                  .required("facts"))
          .hasSize(1);
    }
  }

  /** Returns the patient ids of members that have a recommendation and a visit. */
  private List<String> createCaseload(int memberCount) {
    List<String> patientIds =
        IntStream.range(0, memberCount).mapToObj(index -> "p" + index).toList();
    patientIds.forEach(feed::enrollRenalMember);
    var visits =
        patientIds.stream()
            .map(feed::formatMemberId)
            .map(id ->
                Map.of(
                    "visitId",
                    id,
                    "memberId",
                    id,
                    "clinicianId",
                    device.deviceId(),
                    "start",
                    Instant.now()));
    client
        .send(client.createAdminPost("/v1/visits", Map.of("visits", visits.toList())))
        .requireBody();
    return patientIds;
  }

  private void sendLargeResult(String patientId, int revision) {
    ObjectNode row = feed.createEgfr(patientId, revision);
    for (int index = 0; index < 32; index++) {
      row.withArray("otherCodings")
          .addObject()
          .put("system", "urn:other")
          .put("code", "c" + index)
          .put("display", "x".repeat(MAX_TEXT_LENGTH));
    }
    feed.sendRows(1, _ -> row).requireBody();
  }

  private Outcome uploadActions(Device sender, List<?> actions) {
    client.clearExchanges();
    return client.send(
        Request.of(
            "POST",
            "/v1/devices/" + sender.deviceId() + "/sync",
            sender.token(),
            Map.of("actions", actions, "packages", "none")));
  }
}
