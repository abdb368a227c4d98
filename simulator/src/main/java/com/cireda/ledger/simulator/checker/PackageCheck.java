package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.protocol.Wire;
import com.cireda.ledger.simulator.checker.model.Catalog;
import com.cireda.ledger.simulator.checker.model.Schedule;
import com.cireda.ledger.simulator.checker.rules.Rule;
import com.cireda.ledger.simulator.checker.wire.CompactPackage;
import com.cireda.ledger.simulator.checker.wire.Json;
import com.cireda.ledger.simulator.checker.wire.MemberView;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.simulator.checker.wire.PackageSummary;
import com.cireda.ledger.simulator.checker.wire.ReceivedPackage;
import com.cireda.ledger.simulator.checker.wire.SyncReply;
import com.cireda.ledger.simulator.checker.wire.SyncRequest;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks one device's packages and recalls as far as the catalog decides them. */
final class PackageCheck {
  private final String deviceId;
  private final Catalog catalog;
  private final SigningKeys keys;
  private final Findings findings;

  private final List<ShownState> renewals = new ArrayList<>();

  private final Map<String, ShownState> packagesById = new HashMap<>();
  private final IdentityHashMap<Wire.PackageBundle, Boolean> signatureResults =
      new IdentityHashMap<>();

  PackageCheck(String deviceId, Catalog catalog, SigningKeys keys, Findings findings) {
    this.deviceId = deviceId;
    this.catalog = catalog;
    this.keys = keys;
    this.findings = findings;
  }

  /** Checks {@code attempts} and returns the packages that they received. */
  Collection<ShownState> checkPackages(List<SyncAttempt> attempts) {
    List<SyncAttempt> completed = attempts.stream().filter(SyncAttempt::isFinal).toList();
    completed.forEach(attempt -> checkPackages(attempt, Objects.requireNonNull(attempt.reply())));
    completed.forEach(attempt -> checkRecalls(attempt, Objects.requireNonNull(attempt.reply())));
    return Stream.concat(packagesById.values().stream(), renewals.stream()).toList();
  }

  private void checkPackages(SyncAttempt attempt, SyncReply reply) {
    Set<String> memberIds = new HashSet<>();
    for (ReceivedPackage received : reply.packages()) {
      ShownState shown =
          switch (received) {
            case SyncReply.Envelope envelope ->
                checkSigned(
                    Json.parse(
                        envelope.payload().getBytes(StandardCharsets.UTF_8), MemberView.class),
                    keys.verifyEnvelope(envelope),
                    false);
            case CompactPackage compact ->
                checkSigned(
                    compact.toView(findRenewedChart(compact) == null),
                    signatureResults.computeIfAbsent(compact.bundle(), keys::verifyManifest)
                        && compact.isListed(),
                    reply.isIncremental());
            case PackageSummary summary -> ShownState.ofSummary(summary, deviceId);
          };
      expectEqual(shown, "systemTime", shown.time(), reply.systemTime());
      catalog
          .members()
          .findState(shown.memberId(), shown.time())
          .ifPresent(member ->
              expectEqual(
                  shown, "identityVersion", shown.identityVersion(), member.identityVersion()));
      if (received.isRenewed()) {
        findings.addCount("renewals", 1);
        renewals.add(
            shown.toRenewal(
                received instanceof CompactPackage compact && shown.chart() == null
                    ? findRenewedChart(compact)
                    : shown.chart()));
        expectEqual(
            shown,
            "renewal of a recalled package",
            reply
                .recalls()
                .contains(new SyncRequest.HeldPackage(shown.memberId(), shown.packageId())),
            false);
      } else {
        expectEqual(
            shown,
            "an earlier package with this id",
            packagesById.put(shown.packageId(), shown),
            null);
      }
      expectEqual(shown, "repetition of its member", !memberIds.add(shown.memberId()), false);
    }
    Schedule.Caseload caseload =
        attempt.request().isUploadOnly()
            ? new Schedule.Caseload(Set.of(), Set.of())
            : catalog.schedule().getCaseload(deviceId, reply.systemTime(), catalog.members());
    SyncReply.Download download = reply.download();
    int missingCount = download == null ? 0 : download.missingCount();
    findings.addCount("truncatedReplies", Math.min(missingCount, 1));
    if (caseload.required().stream().filter(memberId -> !memberIds.contains(memberId)).count()
            > missingCount
        || !caseload.allowed().containsAll(memberIds)) {
      if (caseload.allowed().stream()
          .allMatch(
              memberId -> catalog.members().findState(memberId, reply.systemTime()).isPresent())) {
        findings.reportViolation(
            Violation.Kind.PACKAGE_BINDING,
            "%s packaged %s, expected %s"
                .formatted(
                    attempt.operation(),
                    new TreeSet<>(memberIds),
                    new TreeSet<>(caseload.required())));
      } else {
        findings.countUndecided();
      }
    }
  }

  /** Returns the chart of a renewed package, if the history has its issue in full. */
  private ShownState.@Nullable Chart findRenewedChart(CompactPackage compact) {
    ShownState issued = compact.isRenewed() ? packagesById.get(compact.getPackageId()) : null;
    return issued == null ? null : issued.chart();
  }

  private ShownState checkSigned(MemberView view, boolean hasValidSignature, boolean isAbridged) {
    ShownState shown = ShownState.ofPackage(view, deviceId, catalog.sources());
    findings.addCount("packagesVerified", 1);
    for (MemberView.Recommendation item : view.recommendations()) {
      catalog
          .ruleVersions()
          .recordVersion(
              Rule.parseRecommendationId(item.recommendationId()),
              item.ruleVersion(),
              shown.time());
    }
    if (!hasValidSignature) {
      findings.reportViolation(Violation.Kind.PACKAGE_SIGNATURE, shown + " has no valid signature");
    }
    expectEqual(shown, "deviceId", view.deviceId(), deviceId);
    expectEqual(
        shown, "validity for 72 hours", view.expiresAt() >= shown.time() + 72 * Micros.HOUR, true);
    catalog
        .members()
        .findState(shown.memberId(), shown.time())
        .ifPresent(member -> {
          expectEqual(shown, "name", view.member().name(), member.demographics().name());
          expectEqual(
              shown, "birthDate", view.member().birthDate(), member.demographics().birthDate());
          FreshnessCheck.of(shown, member, catalog, findings).checkView(view, isAbridged);
        });
    return shown;
  }

  private void checkRecalls(SyncAttempt attempt, SyncReply reply) {
    if (!reply.recalls().stream()
        .allMatch(recalled ->
            attempt.request().held().contains(recalled)
                || ((attempt.request().cited().contains(recalled)
                        || reply.citesPackage(recalled, attempt.request()))
                    && hasChangedIdentity(recalled, reply)))) {
      findings.reportViolation(
          Violation.Kind.RECALL,
          attempt.operation() + " recalled a package that the device did not list");
    }
    for (SyncRequest.HeldPackage held :
        Stream.concat(attempt.request().held().stream(), attempt.request().cited().stream())
            .toList()) {
      ShownState shown = packagesById.get(held.packageId());
      if (shown != null && shown.memberId().equals(held.memberId())) {
        catalog
            .members()
            .findState(held.memberId(), reply.systemTime())
            .ifPresent(member ->
                findings.expectEqual(
                    Violation.Kind.RECALL,
                    () -> attempt.operation() + ": recall of " + shown,
                    reply.recalls().contains(held),
                    member.identityVersion() != shown.identityVersion()));
      }
    }
    findings.addCount("recalls", reply.recalls().size());
  }

  /** Only a change of identity recalls a package that is cited but not held. */
  private boolean hasChangedIdentity(SyncRequest.HeldPackage recalled, SyncReply reply) {
    ShownState shown = packagesById.get(recalled.packageId());
    int issuedVersion = shown == null ? 1 : shown.identityVersion();
    return catalog
        .members()
        .findState(recalled.memberId(), reply.systemTime())
        .filter(member -> member.identityVersion() > issuedVersion)
        .isPresent();
  }

  private void expectEqual(
      ShownState shown, String property, @Nullable Object actual, @Nullable Object expected) {
    findings.expectEqual(
        Violation.Kind.PACKAGE_BINDING, () -> shown + ": " + property, actual, expected);
  }
}
