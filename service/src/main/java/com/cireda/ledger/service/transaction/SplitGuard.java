package com.cireda.ledger.service.transaction;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.SplitLease.PackageHolders;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Orders a split against the facts and actions of its members.
 *
 * <p>An entry with facts or actions either claims each member that it writes, or changes one
 * register for all of them. A guarded split is void after either. The register costs the leader
 * less, so writers use it until a voided split takes a lease. They then claim, and other writes
 * than syncs wait if they concern the split's members.
 */
public final class SplitGuard {
  private static final long MIN_LEASE_MICROS = TimeUnit.MILLISECONDS.toMicros(500);
  private static final long MAX_LEASE_MICROS = TimeUnit.SECONDS.toMicros(30);

  private SplitGuard() {}

  /**
   * Voids {@code proposal} if one of {@code members} gets a fact, an action or a package on a
   * further device after {@code snapshot}.
   *
   * @param packageHolders reads the devices that have a package at {@code snapshot}, for a lease
   */
  public static void requireNoWrites(
      Snapshot snapshot,
      Collection<Member> members,
      Supplier<List<PackageHolders>> packageHolders,
      Proposal proposal) {
    proposal.setPackageHolders(packageHolders);
    proposal.requireUnchanged(Registers.UNCLAIMED_WRITES, snapshot.index());
    for (Member member : members) {
      proposal.claimExclusive(ClaimKeys.hashActions(member.getMemberId()));
      streamFactKeys(member).forEach(proposal::claimExclusive);
    }
  }

  /** Facts that the catalog routes are named by the unlinked holders of their identifiers. */
  public static void declareFacts(Snapshot snapshot, Iterable<String> holders, Proposal proposal) {
    declareWrites(snapshot, Iterables.transform(holders, ClaimKeys::hashFacts), proposal);
  }

  /**
   * A sync declares each member that it has an action or may issue a package for. A further package
   * of one identity version outdates no preview, so it is not declared if a lease lists the first.
   */
  public static void declareSync(
      Snapshot snapshot,
      String deviceId,
      List<String> memberIds,
      Predicate<String> hasActions,
      Proposal proposal) {
    List<String> heldIds =
        hasLease(snapshot)
            ? snapshot
                .catalog()
                .getSplitLeases()
                .listHeldMemberIds(deviceId, holders -> isCurrent(snapshot, holders))
            : List.of();
    Iterable<String> declaredIds =
        Iterables.filter(memberIds, id -> !heldIds.contains(id) || hasActions.test(id));
    declareWrites(snapshot, Iterables.transform(declaredIds, ClaimKeys::hashActions), proposal);
  }

  /**
   * Whether {@code proposal} could void a split that holds a lease. Splits do not wait for each
   * other.
   */
  static boolean isBlocked(Snapshot snapshot, Proposal proposal) {
    List<String> leasedIds = snapshot.catalog().getSplitLeases().listMemberIds(snapshot.asOf());
    if (leasedIds.isEmpty() || findSplit(proposal).isPresent()) {
      return false;
    }
    long[] claimedKeys = Longs.concat(proposal.getExclusiveKeys(), proposal.getSharedKeys());
    return LongStream.concat(
            leasedIds.stream().mapToLong(ClaimKeys::hashMember),
            leasedIds.stream()
                .map(snapshot::findMember)
                .filter(Objects::nonNull)
                .flatMapToLong(SplitGuard::streamFactKeys))
        .anyMatch(key -> Longs.contains(claimedKeys, key));
  }

  /**
   * If {@code voided} is a split, commits a lease that outlasts another attempt of {@code
   * attemptMicros}.
   */
  static void acquireLease(Cluster cluster, Proposal voided, long attemptMicros) {
    findSplit(voided)
        .ifPresent(split -> {
          var proposal = new Proposal();
          proposal
              .editCatalog()
              .getSplitLeaseBuilder()
              .setChangeId(split.getChangeId())
              .addMemberIds(split.getFromMemberId())
              .addMemberIds(split.getIntoMemberId())
              .addAllPackageHolders(voided.readPackageHolders())
              .setDurationMicros(Math.min(MIN_LEASE_MICROS + 2 * attemptMicros, MAX_LEASE_MICROS));
          cluster.awaitCatalog(cluster.commitUnconditional(proposal).index());
        });
  }

  private static void declareWrites(Snapshot snapshot, Iterable<Long> keys, Proposal proposal) {
    if (hasLease(snapshot)) {
      keys.forEach(proposal::claimShared);
    } else if (!Iterables.isEmpty(keys)) {
      proposal.markChanged(Registers.UNCLAIMED_WRITES);
    }
  }

  private static boolean hasLease(Snapshot snapshot) {
    return !snapshot.catalog().getSplitLeases().listMemberIds(snapshot.asOf()).isEmpty();
  }

  private static boolean isCurrent(Snapshot snapshot, PackageHolders holders) {
    Member member = snapshot.findMember(holders.getMemberId());
    return member != null && member.getIdentityVersion() == holders.getIdentityVersion();
  }

  private static LongStream streamFactKeys(Member member) {
    return Stream.concat(
            Stream.of(member.getMemberId()),
            member.getIdentifiersList().stream()
                .map(id -> Keys.formatHolder(id.getSourceId(), id.getPatientId())))
        .mapToLong(ClaimKeys::hashFacts);
  }

  private static Optional<IdentityChange> findSplit(Proposal proposal) {
    return Optional.ofNullable(proposal.buildCatalogChange())
        .filter(CatalogChange::hasIdentityChange)
        .map(CatalogChange::getIdentityChange)
        .filter(change -> change.getKind() == IdentityChange.Kind.SPLIT);
  }
}
