package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.summary.ChartSection;
import com.cireda.ledger.engine.summary.ChartSummary;
import com.cireda.ledger.engine.terminology.Code;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.view.HeldPackage;
import com.cireda.ledger.service.view.PackageView;
import com.cireda.ledger.service.view.SyncReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** A tablet that acts on old and new packages, resends, and sometimes breaks the protocol. */
final class SimulatedDevice {
  private final Principal principal;
  private final Random random;
  private final Client client;
  private final AnswerChecks checks;
  private final List<PackageView> packagesOfAllDevices;
  private final List<Action> actions = new ArrayList<>();
  private final Map<String, PackageView> heldByMember = new TreeMap<>();
  private int acknowledgedCount;

  SimulatedDevice(
      Principal principal,
      Random random,
      Client client,
      AnswerChecks checks,
      List<PackageView> packagesOfAllDevices) {
    this.principal = principal;
    this.random = random;
    this.client = client;
    this.checks = checks;
    this.packagesOfAllDevices = packagesOfAllDevices;
  }

  /** Several calls may be in flight at once, as when a timed-out request is still running. */
  void performSync() {
    for (PackageView view : heldByMember.values()) {
      if (random.nextBoolean()) {
        queueAction(
            random.nextInt(6) > 0
                ? view
                : packagesOfAllDevices.get(random.nextInt(packagesOfAllDevices.size())));
      }
    }
    for (PackageView view : heldByMember.values()) {
      if (random.nextInt(8) == 0) {
        queueFinding(view);
      }
    }
    List<HeldPackage> held =
        heldByMember.entrySet().stream()
            .map(entry -> new HeldPackage(entry.getKey(), entry.getValue().issued().getPackageId()))
            .toList();
    var request =
        new SyncService.Request(selectActions(), held, random.nextInt(5) > 0)
            .withCharts(random.nextInt(4) > 0);
    String deviceId = principal.id();
    client
        .executeWrite(
            ledger -> ledger.getSync().syncDevice(principal, request),
            model -> model.validateSync(deviceId, request.actions()),
            (model, time) -> model.applySync(deviceId, request, time))
        .ifPresent(reply -> acceptReply(request, reply));
  }

  private List<Action> selectActions() {
    int firstIndex =
        Math.clamp(
            acknowledgedCount + (random.nextInt(4) == 0 ? random.nextInt(-8, 3) : 0),
            0,
            actions.size());
    int endIndex =
        random.nextInt(5) == 0 ? random.nextInt(firstIndex, actions.size() + 1) : actions.size();
    var selected = new ArrayList<>(actions.subList(firstIndex, endIndex));
    if (firstIndex < Math.min(acknowledgedCount, endIndex) && random.nextInt(4) == 0) {
      selected.set(0, selected.getFirst().toBuilder().setNote("other content").build());
    }
    return selected;
  }

  private void acceptReply(SyncService.Request request, SyncReply reply) {
    acknowledgedCount = Math.max(acknowledgedCount, (int) reply.acknowledgedThrough());
    if (!reply.complete()) {
      checks.coverage().recordSituation("incomplete sync");
      assertThat(client.getModel().listDeviceActions(principal.id()))
          .hasSizeGreaterThanOrEqualTo(acknowledgedCount);
      return;
    }
    client.addCheck(
        reply.systemTime(), model -> checks.checkSync(model, principal.id(), request, reply));
    reply.recalls().stream()
        .filter(_ -> random.nextBoolean())
        .forEach(recall -> heldByMember.remove(recall.held().memberId()));
    for (PackageView view : reply.packages()) {
      String memberId = view.advice().member().getMemberId();
      String packageId = view.issued().getPackageId();
      client.recordPackageId(memberId, reply.systemTime(), packageId);
      heldByMember.put(memberId, view);
      packagesOfAllDevices.add(view);
    }
    if (!reply.packages().isEmpty() && random.nextInt(4) == 0) {
      checkRecordedPackage(reply.packages().getFirst());
    }
  }

  private void checkRecordedPackage(PackageView view) {
    var recorded =
        client.retryRead(ledger ->
            ledger
                .getExplanations()
                .getPackage(
                    Principal.ROOT,
                    view.advice().member().getMemberId(),
                    view.issued().getPackageId(),
                    OptionalLong.empty()));
    PackageView stored = recorded.value().view();
    assertThat(stored.withChart(null)).isEqualTo(view.withChart(null));
    assertThat(listSections(stored)).as("the recorded chart").isEqualTo(listSections(view));
  }

  private static Map<ChartSection, ChartSummary.Section> listSections(PackageView view) {
    return view.chart() == null ? Map.of() : view.chart().chart().decodeSummary().sections();
  }

  /** A retraction cites its finding's package, so a later split makes it a conflict. */
  private void queueFinding(PackageView view) {
    Action last = actions.isEmpty() ? Action.getDefaultInstance() : actions.getLast();
    var action = Action.newBuilder();
    if (last.getKind() == Action.Kind.OBSERVE && random.nextBoolean()) {
      action.mergeFrom(last).setKind(Action.Kind.RETRACT);
    } else {
      action
          .setKind(Action.Kind.OBSERVE)
          .setMemberId(view.advice().member().getMemberId())
          .setPackageId(view.issued().getPackageId())
          .setOccurredAt(view.getSystemTime())
          .getObservationBuilder()
          .setType(Fact.Type.VITAL)
          .setSystem(Code.LOINC)
          .setCode(createLoinc("9" + principal.id().substring(1) + (1000 + actions.size())))
          .setValue(1);
    }
    actions.add(action.setSequence(actions.size() + 1).build());
  }

  /** A rule cannot rule out that a result with an invalid code is one that it reads. */
  private static String createLoinc(String number) {
    return IntStream.range(0, 10)
        .mapToObj(checkDigit -> number + "-" + checkDigit)
        .filter(code -> new Code(Code.LOINC, code).isValidLoinc())
        .findAny()
        .orElseThrow();
  }

  private void queueAction(PackageView view) {
    var shown = view.advice().recommendations();
    if (shown.isEmpty()) {
      return;
    }
    var version = shown.get(random.nextInt(shown.size())).version();
    var action =
        Action.newBuilder()
            .setSequence(actions.size() + 1)
            .setMemberId(version.getMemberId())
            .setPackageId(view.issued().getPackageId())
            .setRecommendationId(version.getMemberId() + ":" + version.getRuleId())
            .setRecommendationVersion(version.getVersion())
            .setKindValue(1 + random.nextInt(3))
            .setOccurredAt(random.nextLong(view.getSystemTime()));
    switch (random.nextInt(30)) {
      case 0 -> action.setInvalidCause("kind");
      case 1 -> action.setRecommendationVersion(version.getVersion() + 1);
      case 2 -> action.setMemberId("m" + random.nextInt(9));
      case 3, 4, 5, 6, 7 ->
          action.setDeferUntil(view.getSystemTime() + TimeUnit.HOURS.toMicros(random.nextInt(96)));
      default -> {}
    }
    actions.add(action.build());
  }
}
