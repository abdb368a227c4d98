package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Split;
import com.cireda.ledger.client.transport.Request;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A conflict or an undermined action is queued once, and has exactly one resolution. */
record ReviewWorkload(Feed lab) implements Workload {
  @Override
  public void runRound(Round round) {
    RecordingClient client = round.client();
    String memberId = round.enrollMemberWithAlert("m", lab);
    List<Device> devices =
        Stream.of("-a", "-b")
            .map(suffix -> Device.registerWithAccess(client, round.id() + suffix, memberId))
            .toList();
    List<Request> uploads =
        devices.stream()
            .map(device -> device.createUpload(1, device.downloadPackage(client)))
            .toList();
    List<String> verdicts =
        client.sendConcurrently(uploads).stream().map(Device::parseVerdict).toList();
    assertThat(verdicts).containsExactlyInAnyOrder("applied", "alreadyDecided");

    String cause = round.random().nextBoolean() ? "split" : "retraction";
    Request change = createChange(client, memberId, cause);
    client.sendConcurrently(List.of(change, change)).forEach(Outcome::requireBody);
    // The package needs an evaluation, which raises the items of a retraction.
    assertThat(devices.getFirst().downloadPackage(client).recommendations()).isEmpty();
    assertThat(client.sendConcurrently(uploads))
        .extracting(Device::parseVerdict)
        .isEqualTo(verdicts);

    String path = "/v1/reviews?memberId=" + memberId;
    List<JsonNode> items = client.readList(path, "items");
    int appliedIndex = verdicts.indexOf("applied");
    assertThat(items)
        .as("review items")
        .extracting(
            item -> item.path("cause").asText() + " " + item.at("/action/deviceId").asText())
        .containsExactly(
            "conflict " + devices.get(1 - appliedIndex).deviceId(),
            cause + " " + devices.get(appliedIndex).deviceId());

    resolveFirstItem(round, path, items);
    resolveDuringSplit(round);
  }

  /** In either order, the split stays in the queue and the device is told of it. */
  private void resolveDuringSplit(Round round) {
    RecordingClient client = round.client();
    String memberId = round.enrollMemberWithAlert("raced", lab);
    Device device = Device.registerWithAccess(client, memberId, memberId);
    client.send(device.createUpload(1, device.downloadPackage(client))).requireBody();
    client.send(createChange(client, memberId, "retraction")).requireBody();
    Instant evaluatedAt = device.downloadPackage(client).systemTime();
    String path = "/v1/reviews?memberId=" + memberId;
    JsonNode item = client.readList(path, "items").getFirst();

    List<Outcome> outcomes =
        client.sendConcurrently(
            List.of(
                createChange(client, memberId, "split"), createResolution(client, item, "called")));

    outcomes.getFirst().requireBody();
    assertThat(outcomes.getLast().status()).isIn(200, 409);
    assertThat(client.send(device.createDownload(evaluatedAt)).requireBody().path("notices"))
        .extracting(notice -> notice.path("cause").asText())
        .contains("split");
    round.checkNowAndFinally(() ->
        assertThat(Round.listValues(client.readList(path, "items"), "cause"))
            .as("open reviews after a resolution that raced with a split")
            .containsExactly("split"));
  }

  private static Request createResolution(RecordingClient client, JsonNode item, String note) {
    return client.createAdminPost(
        "/v1/reviews/" + item.path("reviewId").asText() + "/resolution", Map.of("note", note));
  }

  private static void resolveFirstItem(Round round, String path, List<JsonNode> items) {
    RecordingClient client = round.client();
    List<String> notes = List.of("called the nurse", "called the prescriber");
    List<Outcome> outcomes =
        client.sendConcurrently(
            notes.stream().map(note -> createResolution(client, items.getFirst(), note)).toList());
    assertThat(outcomes).extracting(Outcome::status).containsExactlyInAnyOrder(200, 409);
    int winnerIndex = outcomes.getFirst().status() == 200 ? 0 : 1;

    List<JsonNode> resolvedItems = client.readList(path + "&status=all", "items");
    JsonNode resolution = resolvedItems.getFirst().required("resolution");
    assertThat(Outcome.parseTime(resolution, "systemTime"))
        .isEqualTo(outcomes.get(winnerIndex).requireSystemTime());
    assertThat(resolution.path("note").asText()).isEqualTo(notes.get(winnerIndex));
    round.checkNowAndFinally(() -> {
      assertThat(client.readList(path, "items")).containsExactly(items.getLast());
      assertThat(client.readList(path + "&status=all", "items")).isEqualTo(resolvedItems);
    });
  }

  private Request createChange(RecordingClient client, String memberId, String cause) {
    if (cause.equals("retraction")) {
      return lab.createRequest(lab.createFacts(memberId).createRetraction("egfr", 2));
    }
    var identifiers = List.of(new Identifier(lab.sourceId(), memberId));
    return client.createAdminPost(
        "/v1/identity/splits",
        new Split(memberId, memberId, identifiers, memberId + "2", "two people"));
  }
}
