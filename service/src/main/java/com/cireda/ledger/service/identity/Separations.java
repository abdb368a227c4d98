package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Directory;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.Separation;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a split means for the members that were merged into the split one, or into its target. Each
 * follows its own identifiers, and so do its visits. Their versions and actions stay under their
 * own ids, and may cite facts that turn out to be another person's.
 */
final class Separations {
  /**
   * Where a split leaves a member that was merged away.
   *
   * @param parentId its {@code mergedInto} after the split; empty for the target
   * @param survivorId the member that stands for it after the split
   * @param separated the identifiers that were on its side, and no longer are; all of them if it
   *     changes sides, because the split does not state whose it was
   */
  record Placement(Member member, String parentId, String survivorId, List<Identifier> separated) {
    Separation toSeparation() {
      return Separation.newBuilder()
          .setMemberId(member.getMemberId())
          .addAllIdentifiers(separated)
          .build();
    }
  }

  private final Snapshot before;
  private final IdentityChange change;
  private final Set<Identifier> moved;
  private final int engineVersion;
  private final List<Placement> placements = new ArrayList<>();

  private Separations(Snapshot before, IdentityChange change, int engineVersion) {
    this.before = before;
    this.change = change;
    moved = new LinkedHashSet<>(change.getIdentifiersList());
    this.engineVersion = engineVersion;
  }

  /**
   * Lists each member before those merged into it. {@code before} precedes {@code change}, which
   * {@code engineVersion} decides. A merge separates nothing.
   */
  static List<Placement> listAll(Snapshot before, IdentityChange change, int engineVersion) {
    if (change.getKind() != IdentityChange.Kind.SPLIT) {
      return List.of();
    }
    var separations = new Separations(before, change, engineVersion);
    Directory directory = before.catalog().getDirectory();
    Member from = before.getMember(change.getFromMemberId());
    separations.addMembers(
        from, Iterables.skip(directory.iterateMergeTree(from, before.asOf()), 1));
    String targetId = change.getIntoMemberId();
    String survivorId = directory.resolveMerges(targetId, before.asOf());
    // Later versions refuse such a target.
    if (EngineFeature.SPLIT_DEMOGRAPHICS.isEnabledIn(engineVersion)
        && !EngineFeature.SPLIT_RESTORATION.isEnabledIn(engineVersion)
        && !survivorId.equals(targetId)
        && !survivorId.equals(from.getMemberId())) {
      separations.addMembers(
          before.getMember(survivorId),
          directory.iterateMergeTree(before.getMember(targetId), before.asOf()));
    }
    return separations.placements;
  }

  private void addMembers(Member root, Iterable<Member> mergedMembers) {
    var survivorIds = new HashMap<String, String>();
    var targetTreeIds = new HashSet<String>();
    var separatedBySurvivor = new HashMap<String, List<Identifier>>();
    for (Member member : mergedMembers) {
      String parentId = "";
      String survivorId = member.getMemberId();
      if (!survivorId.equals(change.getIntoMemberId())) {
        String parentSurvivorId =
            survivorIds.getOrDefault(member.getMergedInto(), root.getMemberId());
        survivorId = findSurvivor(member, parentSurvivorId, root.getMemberId());
        parentId = survivorId.equals(parentSurvivorId) ? member.getMergedInto() : survivorId;
      }
      if (parentId.isEmpty() || targetTreeIds.contains(member.getMergedInto())) {
        targetTreeIds.add(member.getMemberId());
      }
      boolean changesSides =
          targetTreeIds.contains(member.getMemberId())
              != survivorId.equals(change.getIntoMemberId());
      survivorIds.put(member.getMemberId(), survivorId);
      List<Identifier> separated =
          changesSides
              ? root.getIdentifiersList()
              : separatedBySurvivor.computeIfAbsent(
                  survivorId,
                  id ->
                      root.getIdentifiersList().stream()
                          .filter(identifier -> !getNextHolder(identifier).equals(id))
                          .toList());
      placements.add(new Placement(member, parentId, survivorId, separated));
    }
  }

  /** A member stays with its parent unless only the other side has any of its identifiers. */
  private String findSurvivor(Member member, String parentSurvivorId, String rootId) {
    if (!EngineFeature.SPLIT_DEMOGRAPHICS.isEnabledIn(engineVersion)) {
      return parentSurvivorId;
    }
    Set<String> holders =
        findDecidingIdentifiers(member).stream()
            .map(this::getNextHolder)
            .collect(Collectors.toSet());
    return Stream.of(parentSurvivorId, change.getIntoMemberId(), rootId)
        .filter(holders::contains)
        .findFirst()
        .orElse(parentSurvivorId);
  }

  /**
   * A member without identifiers of its own is the person that was merged into it, unless the split
   * undoes that merge.
   */
  private Collection<Identifier> findDecidingIdentifiers(Member member) {
    var history = new MemberHistory(before, member.getMemberId());
    Set<Identifier> own = history.findOwnIdentifiers();
    return !EngineFeature.SPLIT_RESTORATION.isEnabledIn(engineVersion)
            || !own.isEmpty()
            || Iterables.any(
                before.catalog().getDirectory().iterateMergeTree(member, before.asOf()),
                merged -> merged.getMemberId().equals(change.getIntoMemberId()))
        ? own
        : history.findLastUnmerged().member().getIdentifiersList();
  }

  private String getNextHolder(Identifier identifier) {
    return moved.contains(identifier)
        ? change.getIntoMemberId()
        : before.getHolder(identifier.getSourceId(), identifier.getPatientId());
  }
}
