package com.cireda.ledger.core.service;

import com.cireda.ledger.core.catalog.Catalog;
import com.cireda.ledger.core.model.Action;
import com.cireda.ledger.core.model.DeviceSync;
import com.cireda.ledger.core.model.MemberSync;
import com.cireda.ledger.core.model.PackageRecord;
import com.cireda.ledger.core.model.Recomputation;
import com.cireda.ledger.core.model.Visit;
import com.cireda.ledger.core.partition.ActionBatches;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.view.ActionView;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Plans the entry of one sync, and records what its last proposal covered. */
final class SyncPlan {
  /** Keeps the entry small. Replicas evaluate the remaining members themselves. */
  private static final int MAX_MEMO_BYTES = 1 << 20;

  private final Principal device;
  private final SyncService.Request request;
  private boolean proposed;
  private List<ActionView> savedResults = List.of();
  private List<String> memberIds = List.of();

  SyncPlan(Principal device, SyncService.Request request) {
    this.device = device;
    this.request = request;
  }

  /** Returns the member whose history holds {@code action}; empty for an unusable member id. */
  static String getEventMemberId(Action action) {
    return Keys.isMember(action.getMemberId()) ? action.getMemberId() : "";
  }

  /**
   * The first proposal assumes that every action is new, and the log checks that. Only after a void
   * entry are the saved actions read.
   */
  Proposal createProposal(Snapshot snapshot) {
    if (proposed && !request.actions().isEmpty()) {
      savedResults = new SavedActions(snapshot, device.id()).matchResent(request.actions());
    }
    proposed = true;
    List<Action> actions = request.actions().subList(savedResults.size(), request.actions().size());
    var proposal = new Proposal();
    var members = new LinkedHashMap<String, MemberSync.Builder>();
    if (request.includePackages()) {
      requestPackages(snapshot, proposal, members);
    }
    var record = DeviceSync.newBuilder().setDeviceId(device.id());
    request.held().forEach(held -> record.addHeldPackageIds(held.packageId()));
    var actionsByMember = new LinkedHashMap<String, List<Action>>();
    for (Action action : actions) {
      actionsByMember.computeIfAbsent(getEventMemberId(action), _ -> new ArrayList<>()).add(action);
    }
    record.addAllActionMemberIds(actionsByMember.keySet());
    actionsByMember.forEach((memberId, filed) ->
        editMember(members, memberId).setActions(ActionBatches.packActions(memberId, filed)));
    if (!actions.isEmpty()) {
      long first = actions.getFirst().getSequence();
      long last = actions.getLast().getSequence();
      record.setFirstSequence(first).setAcknowledgedThrough(last);
      proposal.compareAndSet(Registers.formatCursor(device.id()), first - 1, last);
    }
    Catalog catalog = snapshot.catalog();
    proposal.editSlice(catalog.getPartition(device.id())).setDeviceSync(record);
    addMemos(snapshot.cluster(), members.values());
    members.forEach((memberId, member) ->
        proposal
            .editSlice(catalog.getPartition(memberId))
            .setDeviceId(device.id())
            .addMemberSyncs(member));
    memberIds = List.copyOf(members.keySet());
    return proposal;
  }

  /** Returns the verdicts of the request's leading actions that an earlier request saved. */
  List<ActionView> getSavedResults() {
    return savedResults;
  }

  boolean hasNewActions() {
    return savedResults.size() < request.actions().size();
  }

  /** Returns the members of the last proposal, those to package first, by soonest visit. */
  List<String> getMemberIds() {
    return memberIds;
  }

  private void requestPackages(
      Snapshot snapshot, Proposal proposal, Map<String, MemberSync.Builder> members) {
    String clinicianId = snapshot.authenticatePrincipal(device).getClinicianId();
    proposal.requireUnchanged(Registers.formatSchedule(clinicianId), snapshot.index());
    snapshot
        .catalog()
        .getSchedule()
        .listCaseload(clinicianId, snapshot.asOf())
        .forEach((memberId, visits) -> {
          var requested = PackageRecord.newBuilder().setPackageId(Integer.toString(members.size()));
          for (Visit visit : visits) {
            requested.addVisits(
                Visit.newBuilder().setVisitId(visit.getVisitId()).setStart(visit.getStart()));
          }
          editMember(members, memberId).setRequestedPackage(requested);
        });
  }

  private static void addMemos(Cluster cluster, Collection<MemberSync.Builder> members) {
    int byteCount = 0;
    for (MemberSync.Builder member : members) {
      Recomputation memo =
          byteCount < MAX_MEMO_BYTES ? cluster.prepareSyncMemo(member.getMemberId()) : null;
      if (memo != null) {
        member.setMemo(memo);
        byteCount += memo.getSerializedSize();
      }
    }
  }

  private static MemberSync.Builder editMember(
      Map<String, MemberSync.Builder> members, String memberId) {
    return members.computeIfAbsent(memberId, id -> MemberSync.newBuilder().setMemberId(id));
  }
}
