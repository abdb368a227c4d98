package com.cireda.ledger.core.service;

import com.cireda.ledger.core.Position;
import com.cireda.ledger.core.catalog.Assignments;
import com.cireda.ledger.core.model.Action;
import com.cireda.ledger.core.model.MemberEvent;
import com.cireda.ledger.core.model.RecommendationVersion;
import com.cireda.ledger.core.model.Verdict;
import com.cireda.ledger.core.partition.PackageIds;
import com.cireda.ledger.core.partition.VersionId;
import com.cireda.ledger.core.service.LedgerException.Code;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.view.ActionView;
import com.cireda.ledger.core.view.ExplainedReview;
import com.cireda.ledger.core.view.Explanation;
import com.cireda.ledger.core.view.HeldPackage;
import com.cireda.ledger.core.view.PackageView;
import com.cireda.ledger.core.view.Recall;
import com.cireda.ledger.core.view.SyncReply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** The main job: one log entry saves a device's actions, decides them and issues its packages. */
public final class SyncService {
  /**
   * A device's upload.
   *
   * @param actions with consecutive sequences from at least 1
   * @param noticesAfter the system time through which the device has its notices
   */
  public record Request(
      List<Action> actions, List<HeldPackage> held, boolean includePackages, long noticesAfter) {
    /** Assumes that the device has the notices of the reply that carried its newest package. */
    public Request(List<Action> actions, List<HeldPackage> held, boolean includePackages) {
      this(
          actions,
          held,
          includePackages,
          held.stream()
              .mapToLong(item -> PackageIds.parseSystemTime(item.packageId()))
              .max()
              .orElse(Long.MAX_VALUE));
    }
  }

  private final Transactions transactions;

  SyncService(Transactions transactions) {
    this.transactions = transactions;
  }

  public SyncReply syncDevice(Principal device, Request request) {
    return syncDevice(device, request, _ -> true);
  }

  /** Leaves out the content of the packages' versions for which {@code needsContent} is false. */
  public SyncReply syncDevice(
      Principal device, Request request, Predicate<VersionId> needsContent) {
    for (int i = 1; i < request.actions().size(); i++) {
      long previous = request.actions().get(i - 1).getSequence();
      long sequence = request.actions().get(i).getSequence();
      if (sequence != previous + 1) {
        Snapshot latest = transactions.beginRead(device, OptionalLong.empty());
        throw new LedgerException(
            sequence > previous ? Code.SEQUENCE_GAP : Code.SEQUENCE_REUSED,
            "sequence " + sequence + " follows " + previous + " in the request",
            new SavedActions(latest, device.id()).readCursor());
      }
    }
    var plan = new SyncPlan(device, request);
    Position position = transactions.commitPlan(device, plan::createProposal);
    try {
      Snapshot snapshot = transactions.awaitSnapshot(position);
      return assembleReply(device.id(), request, plan, snapshot, needsContent);
    } catch (LedgerException e) {
      if (request.actions().isEmpty()) {
        throw new LedgerException(Code.OUTCOME_UNKNOWN, "the packages were not ready in time");
      }
      long saved = request.actions().getLast().getSequence();
      return SyncReply.ofIncomplete(position.systemTime(), saved);
    }
  }

  private static SyncReply assembleReply(
      String deviceId,
      Request request,
      SyncPlan plan,
      Snapshot snapshot,
      Predicate<VersionId> needsContent) {
    List<String> memberIds = plan.getMemberIds();
    List<List<Row>> rows =
        snapshot.readRows(
            memberIds.stream().map(id -> snapshot.planEventRead(id, snapshot.asOf())).toList());
    var results = new ArrayList<>(plan.getSavedResults());
    var packageEvents = new LinkedHashMap<String, MemberEvent>();
    var versionIds = new ArrayList<VersionId>();
    var noticeReader = new NoticeReader(snapshot, deviceId, request.noticesAfter());
    for (int i = 0; i < memberIds.size(); i++) {
      String memberId = memberIds.get(i);
      MemberEvent event = Messages.parse(MemberEvent.parser(), rows.get(i).getFirst().value());
      results.addAll(ActionView.listAll(memberId, event));
      noticeReader.addMember(memberId, event.getState());
      if (event.hasIssuedPackage()) {
        packageEvents.put(memberId, event);
        versionIds.addAll(AdviceAssembler.listStandingIds(memberId, event.getState()));
      }
    }
    versionIds.removeIf(needsContent.negate());
    results.sort(Comparator.comparingLong(result -> result.action().getSequence()));
    for (ActionView result : results) {
      if (result.verdict().getReason() == Verdict.Reason.SUPERSEDED) {
        versionIds.add(SyncReply.getReplacementId(result));
      }
    }
    Map<VersionId, RecommendationVersion> versions = snapshot.readVersions(versionIds);
    Assignments assignments = snapshot.getAssignments(deviceId);
    String clinicianId = assignments.getClinicianId(snapshot.asOf());
    var assembler = new AdviceAssembler(snapshot);
    var packages = new ArrayList<PackageView>(packageEvents.size());
    packageEvents.forEach((memberId, event) ->
        packages.add(assembler.assemblePackage(memberId, event, clinicianId, versions)));
    long acknowledgedThrough =
        plan.hasNewActions()
            ? request.actions().getLast().getSequence()
            : new SavedActions(snapshot, deviceId).readCursor();
    // A clinician learns nothing about the patients of the device's earlier clinicians.
    Predicate<ActionView> isOwn =
        action -> action.withClinician(assignments).clinicianId().equals(clinicianId);
    var explainer = new Explainer(snapshot);
    Map<Long, Explanation> explanations =
        explainer.explainConflicts(
            results.stream().filter(Explainer::isOutdated).filter(isOwn).toList());
    List<ExplainedReview> notices =
        explainer.explainReviews(
            noticeReader.readNotices().stream()
                .filter(notice -> isOwn.test(notice.action()))
                .toList());
    List<Recall> recalls = Recalls.listAll(snapshot, deviceId, assignments, request.held());
    int generation =
        snapshot.catalog().getCredentials().getSigningKeys(snapshot.asOf()).getGeneration();
    return new SyncReply(
        snapshot.asOf(),
        clinicianId,
        acknowledgedThrough,
        true,
        results,
        versions,
        explanations,
        packages,
        recalls,
        notices,
        generation);
  }
}
