package com.cireda.ledger.service.simulation;

import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.Verdict.Reason;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.service.simulation.MemberModel.IssuedPackage;
import com.cireda.ledger.service.simulation.MemberModel.SavedAction;
import com.cireda.ledger.service.simulation.MemberModel.Version;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The ledger as one sequential program. It sees requests, never log entries, and shares only the
 * rule engine with the core. Each {@code validate} method returns the codes that may refuse.
 */
final class ReferenceModel {
  record SyncRecord(String deviceId, long time, SyncService.Request request) {}

  record LinkChange(
      IdentityChange request,
      long time,
      List<Fact> facts,
      Map<String, List<Version>> versionsByMember,
      List<IssuedPackage> packages) {}

  final FactModel facts = new FactModel();
  final PatientModel patients = new PatientModel();
  final Map<String, MemberModel> members = new TreeMap<>();
  final FindingModel findings = new FindingModel(members);
  final Map<String, Visit> visits = new HashMap<>();
  final Map<String, String> cliniciansByDevice = new HashMap<>();
  final Map<String, LinkChange> changes = new HashMap<>();
  final List<SyncRecord> syncs = new ArrayList<>();
  final List<SavedAction> actions = new ArrayList<>();
  final List<SavedAction> actionsUnderminedBySplit = new ArrayList<>();
  RuleBundle bundle;
  long rulesActivatedAt;

  private final Map<List<Object>, String> packageIds;

  /** What each merged-away member brought to its merge, in the order of the merges. */
  private final Map<MemberModel, Set<Identifier>> broughtIdentifiers = new LinkedHashMap<>();

  /** The same, less what it had from members merged into it. */
  private final Map<MemberModel, Set<Identifier>> ownIdentifiers = new HashMap<>();

  /** Those that a merge moved last. */
  private final Set<Identifier> mergedIdentifiers = new HashSet<>();

  /** A split's new target: its identifiers, and the own ones of each member then merged away. */
  private record Creation(List<Identifier> identifiers, Map<MemberModel, Set<Identifier>> own) {}

  private final Map<MemberModel, Creation> creations = new HashMap<>();

  /** For each merged member, the own identifiers of those that were then merged into it. */
  private final Map<MemberModel, Map<MemberModel, Set<Identifier>>> ownIdentifiersAtMerge =
      new HashMap<>();

  /** {@code packageIds} are opaque, and are learned from replies, by member and system time. */
  ReferenceModel(Map<List<Object>, String> packageIds) {
    this.packageIds = packageIds;
  }

  /** Returns null for an unlinked identifier. */
  MemberModel findHolder(Identifier identifier) {
    return members.values().stream()
        .filter(member -> member.identifiers.contains(identifier))
        .findAny()
        .orElse(null);
  }

  Set<Code> validateEnrolment(Member request) {
    Set<Code> codes = EnumSet.noneOf(Code.class);
    List<Identifier> claimed = listClaimedIdentifiers(request);
    for (MemberModel member : members.values()) {
      if (member.memberId.equals(request.getMemberId())) {
        if (!member.mergedInto.isEmpty() && !claimed.isEmpty()) {
          codes.add(Code.MEMBER_MERGED);
        }
      } else if (claimed.stream().anyMatch(member.identifiers::contains)) {
        codes.add(Code.IDENTIFIER_TAKEN);
      }
    }
    return codes;
  }

  /** Omits the identifiers that a merged member brought to the survivor that still has them. */
  private List<Identifier> listClaimedIdentifiers(Member request) {
    MemberModel member = members.get(request.getMemberId());
    return request.getIdentifiersList().stream()
        .filter(id ->
            !broughtIdentifiers.getOrDefault(member, Set.of()).contains(id)
                || findHolder(id) != listMergeChain(member).getLast())
        .toList();
  }

  void enrollMember(Member request, long time) {
    MemberModel member =
        members.computeIfAbsent(
            request.getMemberId(), id -> new MemberModel(id, facts, patients, findings));
    if (member.identifiers.addAll(listClaimedIdentifiers(request))
        || !request.getDemographics().equals(member.demographics)) {
      member.identityVersion = Math.max(1, member.identityVersion);
      member.demographics = request.getDemographics();
      member.evaluateMember(bundle, time);
    }
  }

  Set<Code> validateChange(IdentityChange request) {
    if (changes.containsKey(request.getChangeId())) {
      return changes.get(request.getChangeId()).request.equals(request)
          ? Set.of()
          : Set.of(Code.CHANGE_REUSED);
    }
    MemberModel from = members.get(request.getFromMemberId());
    MemberModel into = members.get(request.getIntoMemberId());
    boolean isMerge = request.getKind() == IdentityChange.Kind.MERGE;
    Set<Code> codes = EnumSet.noneOf(Code.class);
    if (request.getFromMemberId().equals(request.getIntoMemberId())
        || (!isMerge && request.getIdentifiersCount() == 0)) {
      codes.add(Code.INVALID_REQUEST);
    }
    if (from == null || (isMerge && into == null)) {
      codes.add(Code.UNKNOWN_MEMBER);
    }
    if ((from != null && !from.mergedInto.isEmpty())
        || (into != null
            && !into.mergedInto.isEmpty()
            && (isMerge || listMergeChain(into).getLast() != from))) {
      codes.add(Code.MEMBER_MERGED);
    }
    if (from != null && !from.identifiers.containsAll(request.getIdentifiersList())) {
      codes.add(Code.IDENTIFIER_NOT_LINKED);
    }
    return codes;
  }

  void changeIdentity(IdentityChange request, long time) {
    if (changes.containsKey(request.getChangeId())) {
      return;
    }
    boolean isMerge = request.getKind() == IdentityChange.Kind.MERGE;
    MemberModel from = members.get(request.getFromMemberId());
    if (!isMerge) {
      facts.separateRecords(request.getIdentifiersList(), from.identifiers);
    }
    MemberModel into =
        members.computeIfAbsent(
            request.getIntoMemberId(), id -> new MemberModel(id, facts, patients, findings));
    if (into.demographics == null) {
      into.demographics = findOrigin(from, request.getIdentifiersList()).demographics;
      creations.put(
          into,
          new Creation(
              request.getIdentifiersList(),
              Maps.toMap(broughtIdentifiers.keySet(), ownIdentifiers::get)));
    }
    List<Identifier> moved = isMerge ? List.copyOf(from.identifiers) : request.getIdentifiersList();
    var change =
        new LinkChange(
            request, time, facts.listRevisions(moved), new TreeMap<>(), new ArrayList<>());
    changes.put(request.getChangeId(), change);
    if (!isMerge) {
      facts.restoreRecords(
          from.identifiers,
          (owner, other) ->
              patients.listMerged(owner, from.identifiers).contains(other)
                  && request.getIdentifiersList().contains(owner)
                      != request.getIdentifiersList().contains(other),
          time);
    }
    Runnable disputeFindings = isMerge ? () -> {} : findings.prepareSplit(from, into, moved, time);
    var parentIds = new HashMap<MemberModel, String>();
    for (MemberModel member : members.values()) {
      List<MemberModel> mergeChain = listMergeChain(member);
      MemberModel root = mergeChain.getLast();
      var citable = new ArrayList<>(moved);
      if (!isMerge && root == from) {
        MemberModel side = findSide(member, into, moved);
        if (member != root && side != findSide(mergeChain.get(1), into, moved)) {
          parentIds.put(member, side.memberId);
        }
        if (member != root && member != into && hasUnassignableVisit(member, moved, time)) {
          facts.disputes.disputeVisits(
              member.memberId, into.identifiers.stream().findFirst().orElse(moved.getFirst()));
        }
        var separated = new ArrayList<>(root.identifiers);
        if (mergeChain.contains(into) == (side == into)) {
          separated.removeIf(identifier -> moved.contains(identifier) == (side == into));
        }
        member
            .listAffectedVersions(separated)
            .forEach(version -> actionsUnderminedBySplit.addAll(member.listApplied(version)));
        citable.addAll(separated);
      } else if (member != from && member != into) {
        continue;
      }
      List<Version> affected = member.listAffectedVersions(citable);
      change.versionsByMember.put(member.memberId, affected);
      member.packages.stream()
          .filter(issued ->
              issued.identityVersion() == member.identityVersion
                  || issued.shown().stream().anyMatch(affected::contains)
                  || (!isMerge && !Collections.disjoint(issued.chartIdentifiers(), citable)))
          .forEach(change.packages::add);
    }
    parentIds.forEach((member, parentId) -> member.mergedInto = parentId);
    broughtIdentifiers.remove(into);
    if (isMerge) {
      var own = new HashSet<>(moved);
      broughtIdentifiers.forEach((member, brought) -> {
        if (member.mergedInto.equals(from.memberId)) {
          own.removeAll(
              Sets.difference(
                  brought, ownIdentifiersAtMerge.get(member).getOrDefault(from, Set.of())));
        }
      });
      own.addAll(Sets.intersection(findInheritedIdentifiers(from), Set.copyOf(moved)));
      if (!mergedIdentifiers.containsAll(own)) {
        own.removeAll(mergedIdentifiers);
      }
      mergedIdentifiers.addAll(moved);
      ownIdentifiersAtMerge.put(
          from,
          Map.copyOf(
              Maps.filterKeys(ownIdentifiers, member -> listMergeChain(member).getLast() == from)));
      ownIdentifiers.put(from, own);
      broughtIdentifiers.put(from, Set.copyOf(moved));
    } else {
      moved.forEach(mergedIdentifiers::remove);
    }
    from.identityVersion++;
    into.identityVersion++;
    moved.forEach(from.identifiers::remove);
    into.identifiers.addAll(moved);
    from.mergedInto = isMerge ? into.memberId : "";
    into.mergedInto = "";
    disputeFindings.run();
    from.evaluateMember(bundle, time);
    into.evaluateMember(bundle, time);
  }

  private boolean hasUnassignableVisit(MemberModel merged, List<Identifier> moved, long time) {
    return ownIdentifiers.get(merged).isEmpty()
        && moved.stream().anyMatch(broughtIdentifiers.get(merged)::contains)
        && visits.values().stream()
            .anyMatch(visit ->
                visit.getMemberId().equals(merged.memberId)
                    && !visit.getCancelled()
                    && visit.getStart() >= time - TimeUnit.HOURS.toMicros(12));
  }

  /** A split's new target owns the identifiers of the member that it started from. */
  private Set<Identifier> findInheritedIdentifiers(MemberModel target) {
    Creation creation = creations.getOrDefault(target, new Creation(List.of(), Map.of()));
    var inherited = new HashSet<Identifier>();
    for (Identifier identifier : creation.identifiers()) {
      if (inherited.isEmpty()) {
        creation
            .own()
            .forEach((member, own) -> {
              if (member.mergedInto.equals(target.memberId) && own.contains(identifier)) {
                inherited.addAll(own);
              }
            });
      }
    }
    return inherited;
  }

  private MemberModel findOrigin(MemberModel from, List<Identifier> moved) {
    return moved.stream()
        .flatMap(identifier ->
            List.copyOf(broughtIdentifiers.keySet()).reversed().stream()
                .filter(member -> listMergeChain(member).getLast() == from)
                .filter(member -> ownIdentifiers.get(member).contains(identifier)))
        .findFirst()
        .orElse(from);
  }

  /** Returns who stands for {@code member} once {@code moved} are with {@code into}. */
  private MemberModel findSide(MemberModel member, MemberModel into, List<Identifier> moved) {
    if (member == into || member.mergedInto.isEmpty()) {
      return member;
    }
    MemberModel root = listMergeChain(member).getLast();
    Set<Identifier> own =
        ownIdentifiers.get(member).isEmpty() && !listMergeChain(into).contains(member)
            ? broughtIdentifiers.get(member)
            : ownIdentifiers.get(member);
    boolean hasMoved =
        own.stream().anyMatch(id -> moved.contains(id) || into.identifiers.contains(id));
    boolean hasKept =
        own.stream().anyMatch(id -> !moved.contains(id) && root.identifiers.contains(id));
    if (hasMoved == hasKept) {
      return findSide(members.get(member.mergedInto), into, moved);
    }
    return hasMoved ? into : root;
  }

  /** Lists {@code member} and those that it is merged into, the survivor last. */
  private List<MemberModel> listMergeChain(MemberModel member) {
    return Stream.iterate(member, Objects::nonNull, next -> members.get(next.mergedInto)).toList();
  }

  List<SavedAction> listDeviceActions(String deviceId) {
    return actions.stream().filter(saved -> saved.deviceId().equals(deviceId)).toList();
  }

  Set<Code> validateSync(String deviceId, List<Action> sent) {
    List<SavedAction> saved = listDeviceActions(deviceId);
    if (!sent.isEmpty() && sent.getFirst().getSequence() > saved.size() + 1) {
      return Set.of(Code.SEQUENCE_GAP);
    }
    boolean isReused =
        sent.stream()
            .anyMatch(action ->
                action.getSequence() <= saved.size()
                    && !saved.get((int) action.getSequence() - 1).action().equals(action));
    return isReused ? Set.of(Code.SEQUENCE_REUSED) : Set.of();
  }

  void applySync(String deviceId, SyncService.Request request, long time) {
    syncs.add(new SyncRecord(deviceId, time, request));
    int cursor = listDeviceActions(deviceId).size();
    List<Action> newActions =
        request.actions().stream().filter(action -> action.getSequence() > cursor).toList();
    Set<String> packagedIds = request.includePackages() ? listCaseload(deviceId, time) : Set.of();
    Stream.concat(packagedIds.stream(), newActions.stream().map(Action::getMemberId))
        .distinct()
        .filter(members::containsKey)
        .forEach(memberId -> members.get(memberId).evaluateMember(bundle, time));
    newActions.forEach(action -> saveAction(deviceId, action, time));
    for (String memberId : packagedIds) {
      MemberModel member = members.get(memberId);
      member.packages.add(
          new IssuedPackage(
              memberId,
              deviceId,
              time,
              member.identityVersion,
              List.copyOf(member.standing.values()),
              request.includeCharts() ? Set.copyOf(member.identifiers) : Set.of()));
    }
  }

  Set<String> listCaseload(String deviceId, long time) {
    var memberIds = new TreeSet<String>();
    for (Visit visit : visits.values()) {
      if (visit.getClinicianId().equals(cliniciansByDevice.get(deviceId))
          && !visit.getCancelled()
          && visit.getStart() >= time - TimeUnit.HOURS.toMicros(12)
          && visit.getStart() <= time + TimeUnit.HOURS.toMicros(72)) {
        memberIds.add(listMergeChain(members.get(visit.getMemberId())).getLast().memberId);
      }
    }
    return memberIds;
  }

  /** Returns null unless the package was issued to this device for this member. */
  IssuedPackage findPackage(String deviceId, String memberId, String packageId) {
    return Stream.ofNullable(members.get(memberId))
        .flatMap(member -> member.packages.stream())
        .filter(issued -> issued.deviceId().equals(deviceId))
        .filter(issued -> packageId.equals(packageIds.get(List.of(memberId, issued.time()))))
        .findAny()
        .orElse(null);
  }

  private void saveAction(String deviceId, Action action, long time) {
    IssuedPackage cited = findPackage(deviceId, action.getMemberId(), action.getPackageId());
    Version version =
        Stream.ofNullable(cited)
            .flatMap(issued -> issued.shown().stream())
            .filter(shown ->
                action.getRecommendationId().equals(action.getMemberId() + ":" + shown.ruleId())
                    && action.getRecommendationVersion() == shown.number())
            .findAny()
            .orElse(null);
    var saved =
        new SavedAction(
            deviceId, time, action, decideReason(action, cited, version), cited, version);
    actions.add(saved);
    if (saved.reason() == Reason.APPLIED && action.hasObservation()) {
      findings.applyAction(saved);
    } else if (saved.reason() == Reason.IDENTITY_CHANGED && action.hasObservation()) {
      Set<String> holderIds = listHolders(action.getMemberId(), cited.time());
      findings.referAction(saved, holderIds);
      holderIds.forEach(holderId -> members.get(holderId).evaluateMember(bundle, time));
    }
    Stream.ofNullable(members.get(action.getMemberId()))
        .forEach(member -> member.actions.add(saved));
  }

  /** Lists the survivors that merges and splits after {@code time} lead to from the member. */
  private Set<String> listHolders(String memberId, long time) {
    var holderIds = new HashSet<>(Set.of(memberId));
    changes.values().stream()
        .filter(change -> change.time() > time)
        .sorted(Comparator.comparingLong(LinkChange::time))
        .forEachOrdered(change -> {
          if (holderIds.contains(change.request().getFromMemberId())) {
            holderIds.add(change.request().getIntoMemberId());
          }
        });
    return holderIds.stream().map(findings::resolveMerges).collect(Collectors.toSet());
  }

  private Reason decideReason(Action action, IssuedPackage cited, Version version) {
    if (!action.getInvalidCause().isEmpty()) {
      return Reason.INVALID;
    }
    if (cited == null || (version == null && !action.hasObservation())) {
      return cited == null ? Reason.UNKNOWN_PACKAGE : Reason.UNKNOWN_RECOMMENDATION;
    }
    MemberModel member = members.get(action.getMemberId());
    if (member.identityVersion != cited.identityVersion()) {
      return Reason.IDENTITY_CHANGED;
    }
    if (action.hasObservation()) {
      return Reason.APPLIED;
    }
    Version current = member.standing.get(version.ruleId());
    if (!version.equals(current)) {
      return current == null ? Reason.WITHDRAWN : Reason.SUPERSEDED;
    }
    boolean isDecidedByOther =
        member.listApplied(version).stream()
            .anyMatch(
                other -> !other.deviceId().equals(cited.deviceId()) && other.time() > cited.time());
    return isDecidedByOther ? Reason.ALREADY_DECIDED : Reason.APPLIED;
  }
}
