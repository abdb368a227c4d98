package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.catalog.MemberVersions;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.timeline.ChartRecords;
import com.cireda.ledger.engine.timeline.RecordHistory;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Link;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.model.SplitLease.PackageHolders;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.SplitGuard;
import com.cireda.ledger.service.transaction.Transactions;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Refuses a split, merge or link whose members have changed since the steward previewed it. */
public final class PreviewCheck {
  private PreviewCheck() {}

  /** Makes a write that commits after the plan's snapshot void {@code proposal}. */
  static void guardProposal(IdentityPlan plan, Proposal proposal) {
    SplitGuard.requireNoWrites(
        plan.snapshot(), listMembers(plan), () -> readPackageHolders(plan), proposal);
  }

  private static List<PackageHolders> readPackageHolders(IdentityPlan plan) {
    Snapshot snapshot = plan.snapshot();
    return listMemberIds(plan).stream()
        .map(snapshot::findMember)
        .filter(Objects::nonNull)
        .map(member ->
            PackageHolders.newBuilder()
                .setMemberId(member.getMemberId())
                .setIdentityVersion(member.getIdentityVersion())
                .addAllDeviceIds(collectHolderIds(snapshot, member))
                .build())
        .toList();
  }

  /** Refuses {@code link} if its member or its patient is not described as it was compared. */
  public static void requireUnchanged(Snapshot snapshot, Link link, long previewAsOf) {
    requireSameMember(snapshot, link.getMemberId(), previewAsOf);
    var patients = snapshot.catalog().getDirectory().getSourcePatients();
    if (!patients
        .getVersion(link.getIdentifier(), snapshot.asOf())
        .getCurrent()
        .equals(patients.getVersion(link.getIdentifier(), previewAsOf).getCurrent())) {
      throw createRefusal(link.getMemberId(), "a candidate with other demographics");
    }
  }

  private static void requireSameMember(Snapshot snapshot, String memberId, long previewAsOf) {
    if (previewAsOf > snapshot.asOf()) {
      throw new LedgerException(
          LedgerException.Code.FUTURE_SYSTEM_TIME,
          "previewAsOf "
              + Transactions.formatTime(previewAsOf)
              + " is after the system time "
              + Transactions.formatTime(snapshot.asOf()));
    }
    if (!MemberVersions.haveSameContent(
        snapshot.findMember(memberId), snapshot.rewindTo(previewAsOf).findMember(memberId))) {
      throw createRefusal(memberId, "other identifiers or demographics");
    }
  }

  static void requireUnchanged(IdentityPlan plan, long previewAsOf) {
    Snapshot snapshot = plan.snapshot();
    boolean isSplit = plan.change().getKind() == IdentityChange.Kind.SPLIT;
    for (String memberId : listMemberIds(plan)) {
      requireSameMember(snapshot, memberId, previewAsOf);
      Member member = snapshot.findMember(memberId);
      if (member != null
          && member.getIdentifiersCount() > 0
          && hasFactsSince(snapshot, memberId, previewAsOf)) {
        throw createRefusal(memberId, "new facts");
      }
      // The comparison before a merge lists neither actions nor packages.
      if (isSplit && hasActionsSince(snapshot, memberId, previewAsOf)) {
        throw createRefusal(memberId, "new actions");
      }
      if (isSplit && member != null && hasFurtherDevice(snapshot, member, previewAsOf)) {
        throw createRefusal(memberId, "a package on a further tablet");
      }
    }
    String fromId = plan.from().getMemberId();
    String intoId = plan.into().getMemberId();
    if (!isSplit
        && new JoinCheck(snapshot).areDistinct(fromId, intoId)
        && !new JoinCheck(snapshot.rewindTo(previewAsOf)).areDistinct(fromId, intoId)) {
      throw createRefusal(fromId, "been stated to be another person");
    }
  }

  private static List<String> listMemberIds(IdentityPlan plan) {
    return listMembers(plan).stream().map(Member::getMemberId).distinct().toList();
  }

  private static List<Member> listMembers(IdentityPlan plan) {
    return Stream.concat(
            Stream.of(plan.from(), plan.into()),
            plan.placements().stream().map(placement -> placement.member()))
        .toList();
  }

  /** A redelivery is no new fact. */
  private static boolean hasFactsSince(Snapshot snapshot, String memberId, long systemTime) {
    return snapshot.readChart(
        memberId,
        chart ->
            new ChartRecords(chart, snapshot.getEnvironment().engineVersion())
                .iterateRecords(snapshot.asOf())
                .transformAndConcat(RecordHistory::getRevisions)
                .anyMatch(
                    fact -> fact.getSystemTime() > systemTime && Timeline.isObservation(fact)));
  }

  private static boolean hasActionsSince(Snapshot snapshot, String memberId, long systemTime) {
    return Iterables.any(scanEvents(snapshot, memberId, systemTime), MemberEvent::hasActions);
  }

  /**
   * A tablet that the preview listed gets a new package with each sync, so counting those could
   * outdate every preview.
   */
  private static boolean hasFurtherDevice(Snapshot snapshot, Member member, long previewAsOf) {
    Set<String> deviceIds = collectDeviceIds(snapshot, member, previewAsOf);
    return !deviceIds.isEmpty()
        && !collectHolderIds(snapshot.rewindTo(previewAsOf), member).containsAll(deviceIds);
  }

  /** Returns the devices with a package of the identity version of {@code member}. */
  private static Set<String> collectHolderIds(Snapshot snapshot, Member member) {
    long versionStartTime =
        new MemberHistory(snapshot, member.getMemberId())
            .findStartTime(version -> version.getIdentityVersion() == member.getIdentityVersion());
    return collectDeviceIds(snapshot, member, versionStartTime - 1);
  }

  private static Set<String> collectDeviceIds(Snapshot snapshot, Member member, long afterTime) {
    return Streams.stream(scanEvents(snapshot, member.getMemberId(), afterTime))
        .filter(MemberEvent::hasIssuedPackage)
        .map(MemberEvent::getDeviceId)
        .collect(Collectors.toSet());
  }

  private static Iterable<MemberEvent> scanEvents(
      Snapshot snapshot, String memberId, long afterTime) {
    return FlatEvent.parseRows(
        snapshot.scanRows(
            Table.EVENTS,
            memberId,
            Keys.encode(memberId, afterTime + 1),
            Keys.encode(memberId, snapshot.asOf() + 1)));
  }

  private static LedgerException createRefusal(String memberId, String change) {
    return new LedgerException(
        LedgerException.Code.PREVIEW_OUTDATED,
        "member '" + memberId + "' has " + change + " since previewAsOf; preview it again");
  }
}
