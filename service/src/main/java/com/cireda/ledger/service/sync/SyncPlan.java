package com.cireda.ledger.service.sync;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Assignments;
import com.cireda.ledger.engine.event.FlatAction;
import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.DeviceSync;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.service.devices.SavedActions;
import com.cireda.ledger.service.findings.FindingReferrals;
import com.cireda.ledger.service.findings.MovedFindings;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Registers;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.SplitGuard;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.HeldPackage;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Plans the entry of one sync, and records what its last proposal covered. */
final class SyncPlan {

  /**
   * A member of the entry.
   *
   * @param rowIndex its index in the partition's slice
   * @param citationIndexes per action, the index of its verdict in the member's event
   * @param visits as in {@link com.cireda.ledger.engine.event.FlatEvent}
   * @param offeredPackageId empty unless the partition may renew it
   */
  @SuppressWarnings("ArrayRecordComponent")
  record PlannedMember(
      String memberId,
      int partition,
      int rowIndex,
      List<FlatAction> actions,
      int[] citationIndexes,
      boolean hasExtraFields,
      boolean isVisited,
      ByteSpan visits,
      String offeredPackageId) {}

  private final Principal device;
  private final SyncService.Request request;
  private final List<FlatAction> sentActions;
  private final RenewalOffer offer;

  /** If present, the sync must issue the package of exactly one member that passes it. */
  private final @Nullable Predicate<String> packageFilter;

  private boolean proposed;
  private boolean isUploadOnly;
  private boolean isBlocked;
  private int savedCount;

  /** Empty if a halted partition has one of the {@link #savedCount} verdicts. */
  private List<ActionView> savedResults = List.of();

  private List<PlannedMember> members = List.of();
  private int partitionCount;
  private OptionalLong visitsOmittedFrom = OptionalLong.empty();

  SyncPlan(
      Principal device,
      SyncService.Request request,
      RenewalOffer offer,
      @Nullable Predicate<String> packageFilter) {
    this.offer = offer;
    this.packageFilter = packageFilter;
    this.device = device;
    this.request = request;
    sentActions = FlatAction.listOf(request.actions());
  }

  /** Returns the member whose history holds {@code action}; empty for an unusable member id. */
  static String getEventMemberId(Action action) {
    return getEventMemberId(action.getMemberId());
  }

  private static String getEventMemberId(String sentId) {
    return Keys.isMember(sentId) ? sentId : "";
  }

  /** Returns the index of the first action that does not follow its predecessor, or zero. */
  int findSequenceBreak() {
    for (int index = 1; index < sentActions.size(); index++) {
      if (sentActions.get(index).sequence() != sentActions.get(index - 1).sequence() + 1) {
        return index;
      }
    }
    return 0;
  }

  /**
   * The first proposal assumes that every action is new, and the log checks that. Only after a void
   * entry or a refusal, which is always planned again, are the saved syncs read.
   */
  Proposal createProposal(Snapshot snapshot) {
    return createProposal(snapshot, /* mayBlock= */ true);
  }

  /** Creates the first proposal, or fails with {@code UNAVAILABLE} if that needs a read. */
  Proposal createLocalProposal(Snapshot snapshot) {
    return createProposal(snapshot, /* mayBlock= */ false);
  }

  private Proposal createProposal(Snapshot snapshot, boolean mayBlock) {
    String clinicianId = authenticateDevice(snapshot).getClinicianId();
    if (proposed && !request.actions().isEmpty()) {
      matchSavedActions(snapshot);
    }
    boolean mayRead = proposed;
    proposed = true;
    // A replaced token with nothing left is accepted once, to confirm the recalls of its last sync.
    if (isUploadOnly
        && request.actions().isEmpty()
        && request.held().isEmpty()
        && !(mayRead && new SavedActions(snapshot, device.id()).holdsPackages())) {
      throw Principal.createReassignedException();
    }
    var proposal = new Proposal().requireBefore(snapshot.getExpiryTime(device));
    ListMultimap<String, Action> referrals = planReferrals(snapshot, proposal, mayBlock);
    List<FlatAction> actions = listNewActions();
    var actionsByMember = new LinkedHashMap<String, List<FlatAction>>();
    for (FlatAction action : actions) {
      actionsByMember
          .computeIfAbsent(getEventMemberId(action.memberId()), _ -> new ArrayList<>())
          .add(action);
    }

    var record =
        DeviceSync.newBuilder()
            .setDeviceId(device.id())
            .addAllActionMemberIds(actionsByMember.keySet());
    record.setDiscardedTime(offer.discardedTime());
    record.setRelayed(isRelayed());
    var renewals = new RenewalFilter(snapshot, offer, clinicianId, request.includeCharts());
    if (request.statesCursor()) {
      record.setNoticesAfter(request.noticesAfter());
    }
    if (!actions.isEmpty()) {
      long first = actions.getFirst().sequence();
      long last = actions.getLast().sequence();
      if (snapshot.getEnvironment().isEnabled(EngineFeature.ACTIONS_DIGEST)) {
        record.setActionsDigest(SavedActions.computeDigest(FlatAction.asMessages(actions)));
      }
      record.setFirstSequence(first).setAcknowledgedThrough(last);
      proposal.compareAndSet(Registers.formatCursor(device.id()), first - 1, last);
    }

    referrals.keySet().forEach(memberId -> actionsByMember.putIfAbsent(memberId, List.of()));
    var slices = new SyncSlices(snapshot.catalog(), device.id(), request.includeCharts());
    members = new ArrayList<>();
    listCaseload(snapshot, clinicianId, proposal)
        .forEach((memberId, visits) -> {
          List<FlatAction> filed =
              Objects.requireNonNullElse(actionsByMember.remove(memberId), List.of());
          List<Action> referred = referrals.get(memberId);
          RenewalFilter.Candidate offered =
              filed.isEmpty() && referred.isEmpty() ? renewals.findCandidate(memberId) : null;
          if (offered != null) {
            record.addOfferedMemberIds(memberId).addHeldPackageIds(offered.packageId());
          }
          members.add(slices.addMember(memberId, members.size(), visits, filed, referred, offered));
        });
    actionsByMember.forEach((memberId, filed) ->
        members.add(
            slices.addMember(
                memberId, members.size(), List.of(), filed, referrals.get(memberId), null)));
    Set<String> listedIds = Set.copyOf(record.getHeldPackageIdsList());
    for (HeldPackage held : request.held()) {
      if (!listedIds.contains(held.packageId())) {
        record.addHeldPackageIds(held.packageId());
      }
    }
    slices.finishSlices(record.build(), proposal);
    partitionCount = proposal.countSlices();
    List<String> memberIds = Lists.transform(members, PlannedMember::memberId);
    SplitGuard.declareSync(
        snapshot,
        device.id(),
        memberIds,
        id -> record.getActionMemberIdsList().contains(id) || referrals.containsKey(id),
        proposal);
    proposal.setAdvisedMemberIds(memberIds);
    return proposal;
  }

  private boolean isRelayed() {
    return device.generation() == Assignments.RELAY_GENERATION;
  }

  private List<FlatAction> listNewActions() {
    return isBlocked ? List.of() : sentActions.subList(savedCount, sentActions.size());
  }

  private ListMultimap<String, Action> planReferrals(
      Snapshot snapshot, Proposal proposal, boolean mayBlock) {
    if (!snapshot.getEnvironment().isEnabled(EngineFeature.REFERRED_FINDINGS)) {
      return ImmutableListMultimap.of();
    }
    ListMultimap<String, Action> referrals =
        FindingReferrals.planReferrals(snapshot, listNewActions(), proposal);
    var moved = new MovedFindings(snapshot, device.id(), listNewActions());
    if (referrals.isEmpty() && !moved.needsCharts()) {
      return referrals;
    }
    if (!mayBlock) {
      throw new LedgerException(
          LedgerException.Code.UNAVAILABLE, "a referred finding needs a thread that may block");
    }
    try {
      ListMultimap<String, Action> extended = moved.addReferrals(referrals, proposal);
      FindingReferrals.removeUnissued(snapshot, device.id(), extended);
      return extended;
    } catch (LedgerException e) {
      blockActions(snapshot, e);
      return ImmutableListMultimap.of();
    }
  }

  private void matchSavedActions(Snapshot snapshot) {
    isBlocked = false;
    var saved = new SavedActions(snapshot, device.id());
    try {
      savedResults = saved.matchResent(request.actions(), isRelayed());
      savedCount = savedResults.size();
    } catch (LedgerException e) {
      savedResults = List.of();
      savedCount = isCausedByHalt(snapshot, e) ? saved.countResentByDigest(request.actions()) : 0;
      if (savedCount == 0) {
        blockActions(snapshot, e);
      }
    }
  }

  /** Rethrows the {@code failure} of a read, unless the sync can still issue packages. */
  private void blockActions(Snapshot snapshot, LedgerException failure) {
    isBlocked = request.includePackages() && !isUploadOnly && isCausedByHalt(snapshot, failure);
    if (!isBlocked) {
      throw failure;
    }
  }

  /** Whether an action's partition has halted, and the device's own has not. */
  private boolean isCausedByHalt(Snapshot snapshot, LedgerException failure) {
    return failure.getCode() == LedgerException.Code.UNAVAILABLE
        && !snapshot.isHalted(device.id())
        && sentActions.stream()
            .anyMatch(action -> snapshot.isHalted(getEventMemberId(action.memberId())));
  }

  /** A token that a reassignment replaced cannot act on later packages. */
  Credential authenticateDevice(Snapshot snapshot) {
    isUploadOnly = snapshot.findReassignmentTime(device).isPresent();
    if (!isUploadOnly) {
      return snapshot.authenticatePrincipal(device);
    }
    for (Action action : request.actions()) {
      snapshot.checkCitedPackage(device, PackageIds.parseSystemTime(action.getPackageId()));
    }
    return snapshot.authenticateUploader(device);
  }

  /** Whether a reassignment has replaced the request's token. */
  boolean isUploadOnly() {
    return isUploadOnly;
  }

  String getDeviceId() {
    return device.id();
  }

  RenewalOffer getOffer() {
    return offer;
  }

  SyncService.Request getRequest() {
    return request;
  }

  /** Returns the verdicts of the request's leading actions that an earlier request saved. */
  List<ActionView> getSavedResults() {
    return savedResults;
  }

  boolean hasNewActions() {
    return !isBlocked && savedCount < request.actions().size();
  }

  /** Returns how many of the request's leading actions are known to be saved already. */
  int getSavedCount() {
    return savedCount;
  }

  /**
   * Whether a halted partition kept the plan from deciding an action or from reading its verdict.
   */
  boolean lacksVerdicts() {
    return isBlocked || savedResults.size() < savedCount;
  }

  /**
   * Whether a halted partition has resent actions that no digest confirms, or the package of a
   * referred finding. The proposal then has no actions, and only issues packages.
   */
  boolean isBlocked() {
    return isBlocked;
  }

  /** Returns the members of the last proposal, those to package first, by soonest visit. */
  List<PlannedMember> getMembers() {
    return members;
  }

  OptionalLong getVisitsOmittedFrom() {
    return visitsOmittedFrom;
  }

  int countPartitions() {
    return partitionCount;
  }

  private Map<String, List<Visit>> listCaseload(
      Snapshot snapshot, String clinicianId, Proposal proposal) {
    if (isUploadOnly && packageFilter != null) {
      throw Principal.createReassignedException();
    }
    if (!request.includePackages() || isUploadOnly) {
      return Map.of();
    }

    proposal.requireUnchanged(Registers.formatSchedule(clinicianId), snapshot.index());
    var window = snapshot.catalog().getSchedule().readSyncWindow(clinicianId, snapshot.asOf());
    visitsOmittedFrom = window.omittedFrom();
    if (packageFilter == null) {
      return window.visitsByMember();
    }
    Map<String, List<Visit>> selected =
        Maps.filterKeys(window.visitsByMember(), packageFilter::test);
    if (selected.size() != 1) {
      throw new LedgerException(
          LedgerException.Code.NOT_FOUND, selected.size() + " members of the caseload match");
    }
    return selected;
  }
}
