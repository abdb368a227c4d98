package com.cireda.ledger.simulator.events;

import com.cireda.ledger.client.api.Split;
import com.cireda.ledger.simulator.measure.Measurement;
import com.cireda.ledger.simulator.measure.Meter;
import com.cireda.ledger.simulator.measure.Phase;
import com.cireda.ledger.simulator.population.MislinkedMember;
import com.cireda.ledger.simulator.scenario.Event;
import com.cireda.ledger.simulator.tablets.SimulatedDevice;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Splits a wrongly merged member while tablets that hold the member's package are offline. */
final class SplitRunner implements EventRunner {
  private static final int ACTIONS_PER_DEVICE = 3;

  private final String name;
  private final Event.IdentitySplit settings;
  private final EventContext context;
  private final String memberId;
  private final MislinkedMember member;
  private final List<SimulatedDevice> devices = new ArrayList<>();

  SplitRunner(String name, Event.IdentitySplit settings, EventContext context)
      throws IOException, InterruptedException {
    this.name = name;
    this.settings = settings;
    this.context = context;
    memberId = name + "-" + context.plan().runNumber();
    member = new MislinkedMember(context.population(), memberId);
    context.admin().post("/v1/members", Map.of("members", List.of(member.getMember())));
    context.sendFacts(member.generateOwnFacts());
    context.sendFacts(member.generateWrongFacts(settings.factCount() - settings.versionCount()));
    for (int index = 0; index < settings.deviceCount(); index++) {
      devices.add(context.createDevice(memberId + "-" + index, memberId));
    }
    // A sync evaluates the member, so each new result before it becomes a version of its own.
    for (int version = 1; version <= settings.versionCount(); version++) {
      context.sendFacts(List.of(member.generateNextResult()));
      SimulatedDevice device = devices.get(version % devices.size());
      device.runSync(System.nanoTime(), 1, new Meter(Instant.now()));
      device.prepareSync(ACTIONS_PER_DEVICE);
    }
  }

  @Override
  public void runEvent(Phase phase, Meter meter) throws IOException, InterruptedException {
    String tracePath = "/v1/identity/changes/" + memberId + "/trace";
    long startNanos = System.nanoTime();
    context
        .admin()
        .splitMember(
            new Split(
                memberId,
                memberId,
                member.listWrongIdentifiers(),
                memberId + "-target",
                "Different people"));
    recordDuration("correctedMs", startNanos, meter);
    List<JsonNode> trace = readPages(tracePath);
    recordDuration("correctedAndTracedMs", startNanos, meter);
    expectCount("factCount", settings.factCount(), countItems(trace, "facts"), meter);
    expectCount(
        "versionCount",
        settings.versionCount(),
        countItems(trace, "recommendationVersions"),
        meter);
    expectCount("deviceCount", settings.deviceCount(), countUncorrectedDevices(trace), meter);

    Measurement reconnection = syncDevices();
    expectCount(
        "conflictCount",
        ACTIONS_PER_DEVICE * devices.size(),
        reconnection.getCount("verdict.identityChanged"),
        meter);
    expectCount("recallCount", devices.size(), reconnection.getCount("sync.recalls"), meter);
    syncDevices(); // Confirms the recalls.
    expectCount("uncorrectedDeviceCount", 0, countUncorrectedDevices(readPages(tracePath)), meter);
    MemberReader.readMember(context.admin(), memberId);
    MemberReader.readMember(context.admin(), memberId + "-target");
  }

  private List<JsonNode> readPages(String firstPath) {
    var pages = new ArrayList<JsonNode>();
    for (String path = firstPath; path != null; path = pages.getLast().path("next").textValue()) {
      pages.add(context.admin().get(path));
    }
    return pages;
  }

  private static long countItems(List<JsonNode> pages, String field) {
    return pages.stream().mapToLong(page -> page.path(field).size()).sum();
  }

  /** A device is listed on each page that has one of its packages. */
  private static long countUncorrectedDevices(List<JsonNode> pages) {
    return pages.stream()
        .flatMap(page -> page.path("uncorrectedDevices").valueStream())
        .distinct()
        .count();
  }

  private Measurement syncDevices() throws IOException, InterruptedException {
    var meter = new Meter(Instant.now());
    for (SimulatedDevice device : devices) {
      device.runSync(System.nanoTime(), 1, meter);
      device.prepareSync(0);
    }
    return meter.toMeasurement();
  }

  private void recordDuration(String field, long startNanos, Meter meter) {
    long millis = Math.ceilDiv(System.nanoTime() - startNanos, 1_000_000);
    meter.addCount("events." + name + "." + field, millis);
  }

  private void expectCount(String field, int expected, long actual, Meter meter) {
    meter.addCount("events." + name + "." + field, actual);
    if (actual != expected) {
      meter.addFailure("event %s: %s is %d, expected %d".formatted(name, field, actual, expected));
    }
  }
}
