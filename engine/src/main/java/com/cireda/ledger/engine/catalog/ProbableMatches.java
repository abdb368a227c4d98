package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.patient.matching.BlockingKeys;
import com.cireda.ledger.engine.patient.matching.Comparison;
import com.cireda.ledger.engine.patient.matching.MatchPolicy;
import com.cireda.ledger.engine.patient.matching.Person;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Link;
import com.cireda.ledger.model.MatchGrade;
import com.cireda.ledger.model.Member;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongToIntFunction;
import java.util.stream.Stream;

/**
 * Finds the unlinked source patients with facts that are probably a member. They are compared as of
 * the read's system time, so no answer waits for the matcher.
 */
public final class ProbableMatches {
  private static final int MAX_MATCH_COUNT = 100;

  /** {@code chartCreatedAt} is the system time at which the patient was known to have facts. */
  public record Match(Identifier identifier, Comparison comparison, long chartCreatedAt) {}

  private final KeyValueReader reader;
  private final Directory directory;
  private final PatientIndex patients;

  /** By system time. */
  private final LongToIntFunction policyVersions;

  private final UnmatchedMemberCache unmatchedMembers;
  private volatile boolean hasUnlinkedCharts;

  ProbableMatches(
      KeyValueReader reader,
      Directory directory,
      PatientIndex patients,
      LongToIntFunction policyVersions,
      long openedAt,
      CacheSizes cacheSizes) {
    this.reader = reader;
    this.directory = directory;
    this.patients = patients;
    this.policyVersions = policyVersions;
    unmatchedMembers = new UnmatchedMemberCache(openedAt, cacheSizes.getMemberCount());
    hasUnlinkedCharts =
        !reader.scan(Table.UNLINKED_CHARTS, Keys.FIRST, Keys.LAST, 1, false).isEmpty();
  }

  /** Returns whether {@link #listMatches} would read the store for this member. */
  public boolean needsReads(String memberId, long asOf) {
    return mayHaveMatches(memberId, asOf) && directory.getProfile(memberId, asOf, Set.of()) != null;
  }

  public boolean mayHaveMatches(String memberId, long asOf) {
    return hasUnlinkedCharts && !patients.isEmpty() && !unmatchedMembers.contains(memberId, asOf);
  }

  /** Caches the absence of matches ahead of the member's syncs. */
  public void prefetchMatches(String memberId, long asOf) {
    if (needsReads(memberId, asOf)) {
      var _ = listMatches(Objects.requireNonNull(directory.getMember(memberId, asOf)), asOf);
    }
  }

  public List<Match> listMatches(Member member, long asOf) {
    if (!mayHaveMatches(member.getMemberId(), asOf)) {
      return List.of();
    }
    var identity = MemberIdentity.of(directory, member, asOf);
    List<String> dateKeys =
        identity.persons().stream()
            .flatMap(person -> BlockingKeys.listDateKeys(person).stream())
            .distinct()
            .toList();
    List<Match> matches =
        Stream.concat(
                identity.getStrongIds().stream()
                    .map(id -> directory.getStrongIds().getHolders(id, asOf))
                    .filter(holders -> holders.getOmittedCount() == 0)
                    .flatMap(holders -> holders.getIdentifiersList().stream()),
                Stream.concat(dateKeys.stream(), identity.getStrongIds().stream())
                    .flatMap(key -> patients.streamPatients(key, asOf)))
            .distinct()
            .flatMap(id -> findMatch(identity, id, asOf).stream())
            .limit(MAX_MATCH_COUNT)
            .toList();
    // The cache answers for later times too.
    if (matches.isEmpty() && policyVersions.applyAsInt(asOf) == MatchPolicy.LATEST_VERSION) {
      unmatchedMembers.addMember(
          member.getMemberId(),
          Iterables.concat(identity.memberIds(), identity.getStrongIds(), dateKeys),
          asOf);
    }
    return matches;
  }

  /** Returns whether the patient was known to have had a fact by {@code asOf}, while unlinked. */
  public boolean hasFacts(Identifier identifier, long asOf) {
    return findChartTime(identifier) <= asOf;
  }

  private long findChartTime(Identifier identifier) {
    byte[] createdAt =
        reader.get(Table.UNLINKED_CHARTS, Keys.encode(Keys.formatHolder(identifier)));
    return createdAt == null ? Long.MAX_VALUE : Keys.decodeNumber(createdAt);
  }

  /** Returns whether facts for {@code holder} must be reported in {@code unlinked_holders}. */
  public boolean isNewUnlinkedChart(String holder) {
    return !Keys.isMember(holder) && reader.get(Table.UNLINKED_CHARTS, Keys.encode(holder)) == null;
  }

  /** Returns whether a steward had stated by {@code asOf} that the two are different people. */
  public boolean isDistinct(MemberIdentity identity, Identifier identifier, long asOf) {
    String holder = Keys.formatHolder(identifier);
    return identity.memberIds().stream().anyMatch(id -> hasDistinction(id, holder, asOf));
  }

  /** As {@link #isDistinct}, for two members. */
  public boolean areDistinct(MemberIdentity first, MemberIdentity second, long asOf) {
    return Lists.cartesianProduct(first.memberIds(), second.memberIds()).stream()
        .anyMatch(pair -> hasDistinction(Collections.min(pair), Collections.max(pair), asOf));
  }

  private boolean hasDistinction(String memberId, String holder, long asOf) {
    byte[] statedAt = reader.get(Table.DISTINCT_PATIENTS, Keys.encode(memberId, holder));
    return statedAt != null && Keys.decodeNumber(statedAt) <= asOf;
  }

  private Optional<Match> findMatch(MemberIdentity identity, Identifier id, long asOf) {
    long createdAt =
        directory.getLinkedMemberId(id, asOf) == null ? findChartTime(id) : Long.MAX_VALUE;
    if (createdAt > asOf) {
      return Optional.empty();
    }
    Comparison comparison =
        identity.compareWith(directory.getSourcePatients().getVersion(id, asOf));
    return MatchPolicy.gradeComparison(comparison, policyVersions.applyAsInt(asOf))
                == MatchGrade.PROBABLE
            && !isDistinct(identity, id, asOf)
        ? Optional.of(new Match(id, comparison, createdAt))
        : Optional.empty();
  }

  /** Returns the patients that have their first facts, given those that the catalog routed. */
  Set<Identifier> applyChange(
      CatalogChange change, List<String> routedHolders, long systemTime, KeyValueWriter writer) {
    var newCharts = new LinkedHashSet<Identifier>();
    for (String holder : Iterables.concat(change.getUnlinkedHoldersList(), routedHolders)) {
      if (isNewUnlinkedChart(holder)) {
        String[] ids = holder.split("\0", 2);
        if (newCharts.add(
            Identifier.newBuilder().setSourceId(ids[0]).setPatientId(ids[1]).build())) {
          hasUnlinkedCharts = true;
          writer.put(Table.UNLINKED_CHARTS, Keys.encode(holder), Keys.encode(systemTime));
        }
      }
    }
    change.getMembersList().forEach(member -> invalidateKey(member.getMemberId(), systemTime));
    if (change.hasDistinctPatient()) {
      Link pair = change.getDistinctPatient();
      addDistinction(
          pair.getMemberId(), Keys.formatHolder(pair.getIdentifier()), systemTime, writer);
    }
    List<String> memberIds = change.getDistinctMemberIdsList();
    if (!memberIds.isEmpty()) {
      addDistinction(Collections.min(memberIds), Collections.max(memberIds), systemTime, writer);
    }
    return newCharts;
  }

  private void addDistinction(
      String memberId, String holder, long systemTime, KeyValueWriter writer) {
    if (!hasDistinction(memberId, holder, systemTime)) {
      writer.put(Table.DISTINCT_PATIENTS, Keys.encode(memberId, holder), Keys.encode(systemTime));
    }
  }

  /** {@code key} is a member id, a strong identifier or a blocking key. */
  void invalidateKey(String key, long systemTime) {
    unmatchedMembers.invalidateKey(key, systemTime);
  }

  /** Invalidates the members that an unlinked patient with facts may now match. */
  void invalidateMatches(Person patient, long systemTime) {
    for (String key : Iterables.concat(patient.strongIds(), BlockingKeys.listDateKeys(patient))) {
      invalidateKey(key, systemTime);
    }
  }
}
