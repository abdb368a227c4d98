package com.cireda.ledger.core.catalog;

import com.cireda.ledger.core.model.CatalogChange;
import com.cireda.ledger.core.model.Demographics;
import com.cireda.ledger.core.model.Identifier;
import com.cireda.ledger.core.model.Link;
import com.cireda.ledger.core.model.Member;
import com.cireda.ledger.core.model.SourcePatient;
import com.cireda.ledger.core.patient.MatchPolicy;
import com.cireda.ledger.core.patient.MatchPolicy.Person;
import com.cireda.ledger.core.storage.KeyValueReader;
import com.cireda.ledger.core.storage.KeyValueWriter;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.Messages;
import com.cireda.ledger.core.storage.Row;
import com.cireda.ledger.core.storage.RowScanner;
import com.cireda.ledger.core.storage.Table;
import com.google.common.collect.Streams;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the unlinked source patients with facts that are probably a member. Only those patients are
 * indexed, and the index only grows: each candidate is compared as of the read's system time.
 */
public final class ProbableMatches {
  private static final int MAX_MATCH_COUNT = 100;
  private static final int MAX_MERGED_MEMBER_COUNT = 1000;

  /** {@code chartCreatedAt} is the system time at which the patient was known to have facts. */
  public record Match(Identifier identifier, MatchPolicy.Basis basis, long chartCreatedAt) {}

  private final KeyValueReader reader;
  private final Directory directory;
  private final UnmatchedMemberCache unmatchedMembers;
  private volatile boolean isEmpty;

  ProbableMatches(
      KeyValueReader reader, Directory directory, long openedAt, CacheSizes cacheSizes) {
    this.reader = reader;
    this.directory = directory;
    unmatchedMembers = new UnmatchedMemberCache(openedAt, cacheSizes.getMemberCount());
    isEmpty = reader.scan(Table.MATCH_CANDIDATES, Keys.FIRST, Keys.LAST, 1, false).isEmpty();
  }

  /** Returns whether {@link #listMatches} would read the store for this member. */
  public boolean needsReads(String memberId, long asOf) {
    Member member = isEmpty ? null : directory.getProfile(memberId, asOf, Set.of());
    return member != null && mayHaveMatches(member, asOf);
  }

  /** Ignores the identifiers of {@code member}. */
  public boolean mayHaveMatches(Member member, long asOf) {
    return !isEmpty && !unmatchedMembers.contains(member, asOf);
  }

  /** Caches the absence of matches ahead of the member's syncs. */
  public void prefetchMatches(String memberId, long asOf) {
    if (needsReads(memberId, asOf)) {
      var _ = listMatches(Objects.requireNonNull(directory.getMember(memberId, asOf)), asOf);
    }
  }

  public List<Match> listMatches(Member member, long asOf) {
    if (!mayHaveMatches(member, asOf)) {
      return List.of();
    }
    List<String> strongIds =
        directory.getSourcePatients().listStored(member.getIdentifiersList(), asOf).stream()
            .flatMap(patient -> patient.getStrongIdsList().stream())
            .toList();
    // A source may know the person by the name or birth date of a merged member.
    List<Demographics> identities =
        Streams.stream(directory.iterateMergeTree(member, asOf))
            .limit(MAX_MERGED_MEMBER_COUNT)
            .map(Member::getDemographics)
            .distinct()
            .toList();
    var matchedIds = new HashSet<Identifier>();
    List<Match> matches =
        identities.stream()
            .flatMap(identity ->
                streamMatches(member.getMemberId(), Person.of(identity, strongIds), asOf))
            .filter(match -> matchedIds.add(match.identifier()))
            .limit(MAX_MATCH_COUNT)
            .toList();
    // The cache is invalidated only by the member's own birth date.
    if (matches.isEmpty()
        && identities.stream().map(Demographics::getBirthDate).distinct().count() == 1) {
      unmatchedMembers.add(member, asOf);
    }
    return matches;
  }

  /** Returns whether facts for {@code holder} must be reported in {@code unlinked_holders}. */
  public boolean isNewUnlinkedChart(String holder) {
    return !Keys.isMember(holder) && reader.get(Table.UNLINKED_CHARTS, Keys.encode(holder)) == null;
  }

  /**
   * Lists the source's unlinked patients that have had a fact, in key order after {@code afterId}.
   */
  public List<String> listUnlinkedIds(String sourceId, String afterId, long asOf, int limit) {
    Iterable<Row> rows =
        RowScanner.scanRows(
            reader,
            Table.UNLINKED_CHARTS,
            Keys.getSuccessor(Keys.encode(sourceId, afterId)),
            Keys.getPrefixEnd(Keys.encode(sourceId)),
            false);
    return Streams.stream(rows)
        .filter(row -> Keys.decodeNumber(row.value()) <= asOf)
        .map(row -> Keys.decodeId(row.key()).substring(sourceId.length() + 1))
        .filter(id -> !Keys.isMember(directory.getHolder(sourceId, id, asOf)))
        .limit(limit)
        .toList();
  }

  /** Returns whether a steward had stated by {@code asOf} that the two are different people. */
  public boolean isDistinct(String memberId, Identifier identifier, long asOf) {
    byte[] statedAt = reader.get(Table.DISTINCT_PATIENTS, encodePair(memberId, identifier));
    return statedAt != null && Keys.decodeNumber(statedAt) <= asOf;
  }

  private Stream<Match> streamMatches(String memberId, Person person, long asOf) {
    return MatchPolicy.listBlockingKeys(person).stream()
        .flatMap(blockingKey -> streamCandidates(blockingKey, asOf))
        .distinct()
        .flatMap(id -> findMatch(memberId, person, id, asOf).stream());
  }

  private Stream<Identifier> streamCandidates(String blockingKey, long asOf) {
    byte[] prefix = Keys.encode(blockingKey);
    if (reader.get(Table.MATCH_CANDIDATES, prefix) == null) {
      return Stream.empty();
    }
    Iterable<Row> rows =
        RowScanner.scanRows(
            reader,
            Table.MATCH_CANDIDATES,
            Keys.getSuccessor(prefix),
            Keys.append(prefix, asOf + 1),
            false);
    return Streams.stream(rows).map(row -> Messages.parse(Identifier.parser(), row.value()));
  }

  private Optional<Match> findMatch(String memberId, Person member, Identifier id, long asOf) {
    if (directory.getLinkedMemberId(id, asOf) != null || isDistinct(memberId, id, asOf)) {
      return Optional.empty();
    }
    byte[] createdAt = reader.get(Table.UNLINKED_CHARTS, Keys.encode(Keys.formatHolder(id)));
    return MatchPolicy.findMatch(
            member, toPerson(directory.getSourcePatients().getVersion(id, asOf)))
        .map(basis -> new Match(id, basis, Keys.decodeNumber(Objects.requireNonNull(createdAt))));
  }

  /** {@code routedHolders} are those of the entry's facts that the catalog routed. */
  void applyChange(
      CatalogChange change, List<String> routedHolders, long systemTime, KeyValueWriter writer) {
    var newHolders = new LinkedHashSet<>(change.getUnlinkedHoldersList());
    newHolders.addAll(routedHolders);
    newHolders.removeIf(holder -> !isNewUnlinkedChart(holder));
    var patients = new LinkedHashMap<String, SourcePatient>();
    for (String holder : newHolders) {
      writer.put(Table.UNLINKED_CHARTS, Keys.encode(holder), Keys.encode(systemTime));
      patients.put(holder, getStoredPatient(holder));
    }
    for (SourcePatient patient : change.getSourcePatientsList()) {
      String memberId = directory.getLinkedMemberId(patient.getIdentifier(), systemTime - 1);
      String holder = Keys.formatHolder(patient.getIdentifier());
      if (memberId != null) {
        unmatchedMembers.invalidateMember(memberId, systemTime);
      } else if (newHolders.contains(holder) || !isNewUnlinkedChart(holder)) {
        patients.put(holder, patient);
      }
    }
    patients.forEach((holder, patient) ->
        indexPatient(
            patient,
            newHolders.contains(holder)
                ? SourcePatient.getDefaultInstance()
                : getStoredPatient(holder),
            systemTime,
            writer));
    for (Member member : change.getMembersList()) {
      unmatchedMembers.invalidateMember(member.getMemberId(), systemTime);
    }
    Link pair = change.getDistinctPatient();
    if (change.hasDistinctPatient()
        && !isDistinct(pair.getMemberId(), pair.getIdentifier(), systemTime)) {
      writer.put(
          Table.DISTINCT_PATIENTS,
          encodePair(pair.getMemberId(), pair.getIdentifier()),
          Keys.encode(systemTime));
    }
  }

  private void indexPatient(
      SourcePatient patient, SourcePatient indexed, long systemTime, KeyValueWriter writer) {
    Person person = toPerson(patient);
    Person indexedPerson = toPerson(indexed);
    if (person.birthDate().isEmpty() || person.equals(indexedPerson)) {
      return;
    }
    unmatchedMembers.invalidateBirthDate(person.birthDate(), systemTime);
    List<String> indexedKeys = MatchPolicy.listBlockingKeys(indexedPerson);
    for (String blockingKey : MatchPolicy.listBlockingKeys(person)) {
      if (!indexedKeys.contains(blockingKey)) {
        isEmpty = false;
        writer.put(Table.MATCH_CANDIDATES, Keys.encode(blockingKey), new byte[0]);
        writer.put(
            Table.MATCH_CANDIDATES,
            Keys.append(
                Keys.encode(blockingKey, systemTime), Keys.formatHolder(patient.getIdentifier())),
            patient.getIdentifier().toByteArray());
      }
    }
  }

  private static Person toPerson(SourcePatient patient) {
    return Person.of(patient.getCurrent(), patient.getStrongIdsList());
  }

  private SourcePatient getStoredPatient(String holder) {
    String[] ids = holder.split("\0", 2);
    return directory.getSourcePatients().get(ids[0], ids[1]);
  }

  private static byte[] encodePair(String memberId, Identifier identifier) {
    return Keys.encode(memberId, Keys.formatHolder(identifier));
  }
}
