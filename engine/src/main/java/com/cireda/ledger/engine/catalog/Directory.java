package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.HolderFacts;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Link;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.PatientPair;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.model.StrongIdHolders;
import com.google.common.collect.Collections2;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.graph.Traverser;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Members, the identifiers linked to them, and the changes to those links. */
public final class Directory {

  /** A member as it was from {@code systemTime} until its next change. */
  public record MemberVersion(long systemTime, Member member) {}

  private final VersionedTable<Member> members;
  private final HistoryCache<Member> memberCache;
  private final Links links;
  private final SourcePatients sourcePatients;
  private final StrongIdIndex strongIds;
  private final VersionedTable<IdentityChange> changes;
  private final VersionedTable<PatientPair> patientPairs;
  private volatile long linksChangedAt;
  private volatile long identityChangedAt;

  Directory(KeyValueReader reader, CacheSizes cacheSizes) {
    members = VersionedTable.of(reader, Table.MEMBERS, Member.parser());
    memberCache = new HistoryCache<>(members, cacheSizes.getMemberBytes());
    links = new Links(reader, cacheSizes);
    sourcePatients = new SourcePatients(reader);
    strongIds = new StrongIdIndex(reader);
    changes = VersionedTable.of(reader, Table.IDENTITY_CHANGES, IdentityChange.parser());
    patientPairs = VersionedTable.of(reader, Table.PATIENT_PAIRS, PatientPair.parser());
  }

  public @Nullable Member getMember(String memberId, long asOf) {
    return memberCache.get(Keys.encode(memberId), asOf);
  }

  /** As {@link #getMember}, without evicting a visited member from the cache. */
  public @Nullable Member readMember(String memberId, long asOf) {
    return members.get(Keys.encode(memberId), asOf);
  }

  /**
   * As {@link #getMember}, with only the identifiers of {@code sourceIds}. The others are most of
   * the cost of parsing.
   */
  public @Nullable Member getProfile(String memberId, long asOf, Set<String> sourceIds) {
    return memberCache.get(
        Keys.encode(memberId), asOf, member -> parseProfile(member.toByteArray(), sourceIds));
  }

  private static Member parseProfile(byte[] member, Set<String> sourceIds) {
    var kept = new WireWriter(member.length);
    for (var fields = new WireReader(ByteSpan.of(member)); fields.nextField(); ) {
      if (fields.getFieldNumber() != Member.IDENTIFIERS_FIELD_NUMBER
          || (!sourceIds.isEmpty()
              && sourceIds.contains(
                  WireReader.findBytes(fields.getBytes(), Identifier.SOURCE_ID_FIELD_NUMBER)
                      .decodeText()))) {
        kept.appendBytes(new ByteSpan(member, fields.getFieldStart(), fields.getOffset()));
      }
    }
    return kept.toSpan().parseMessage(Member.parser());
  }

  /** Streams the member's versions up to {@code asOf}, newest first. */
  public Stream<MemberVersion> streamVersions(String memberId, long asOf) {
    return members
        .streamVersions(Keys.encode(memberId), asOf)
        .map(version ->
            new MemberVersion(version.systemTime(), Objects.requireNonNull(version.value())));
  }

  /** Iterates over {@code root} and all members merged into it, each before its own merged ones. */
  public Iterable<Member> iterateMergeTree(Member root, long asOf) {
    return Traverser.<Member>forTree(parent ->
            Lists.transform(
                parent.getMergedFromList(), id -> Objects.requireNonNull(getMember(id, asOf))))
        .depthFirstPreOrder(root);
  }

  /** Speeds up the next {@link #getMember} of each id. */
  public void prefetchMembers(Collection<String> memberIds) {
    memberCache.prefetchKeys(Collections2.transform(memberIds, Keys::encode));
  }

  boolean areMembersCached(List<String> memberIds) {
    return memberCache.containsAll(memberIds.stream().map(Keys::encode).toList());
  }

  /** Lists members whose id starts with {@code prefix}, in id order after {@code afterId}. */
  public List<Member> listMembers(String prefix, String afterId, long asOf, int limit) {
    return members.listByPrefix(prefix, afterId, asOf, limit);
  }

  /** Follows merges from {@code memberId} to the member that stands for it. */
  public String resolveMerges(String memberId, long asOf) {
    String current = memberId;
    Member member = getMember(current, asOf);
    while (member != null && !member.getMergedInto().isEmpty()) {
      current = member.getMergedInto();
      member = getMember(current, asOf);
    }
    return current;
  }

  public @Nullable String getLinkedMemberId(Identifier identifier, long asOf) {
    return links.getMemberId(identifier.getSourceId(), identifier.getPatientId(), asOf);
  }

  public SourcePatients getSourcePatients() {
    return sourcePatients;
  }

  public StrongIdIndex getStrongIds() {
    return strongIds;
  }

  /** Lists the members that stand for {@code holders}. */
  public Set<String> listMemberIds(StrongIdHolders holders, long asOf) {
    var memberIds = new LinkedHashSet<String>();
    for (Identifier identifier : holders.getIdentifiersList()) {
      Optional.ofNullable(getLinkedMemberId(identifier, asOf)).ifPresent(memberIds::add);
    }
    for (String memberId : holders.getMemberIdsList()) {
      String mergedInto = Objects.requireNonNull(readMember(memberId, asOf)).getMergedInto();
      memberIds.add(mergedInto.isEmpty() ? memberId : resolveMerges(mergedInto, asOf));
    }
    return memberIds;
  }

  /** Lists the source's linked patients after {@code afterId}, in key order. */
  public List<String> listLinkedPatientIds(String sourceId, String afterId, int limit) {
    return links.listPatientIds(sourceId, afterId, limit);
  }

  /** Speeds up routing on a node that has just started. Returns whether links remain. */
  @CanIgnoreReturnValue
  public boolean loadLinkIndex() {
    return links.loadIndex();
  }

  /** Returns the holder of the identifier's facts: its member, or itself while unlinked. */
  public String getHolder(String sourceId, String patientId, long asOf) {
    String memberId = links.getMemberId(sourceId, patientId, asOf);
    return memberId == null ? Keys.formatHolder(sourceId, patientId) : memberId;
  }

  /** Groups {@code facts} by holder, keeping their order. */
  public List<HolderFacts> routeFacts(List<Fact> facts, long asOf, Environment environment) {
    links.prefetchLinks(facts);
    LinkedHashMap<String, List<Fact>> groups = LinkedHashMap.newLinkedHashMap(facts.size());
    Fact previous = null;
    List<Fact> group = new ArrayList<>();
    for (Fact fact : facts) {
      if (previous == null
          || !fact.getPatientId().equals(previous.getPatientId())
          || !fact.getSourceId().equals(previous.getSourceId())) {
        String holder = getHolder(fact.getSourceId(), fact.getPatientId(), asOf);
        group = groups.computeIfAbsent(holder, _ -> new ArrayList<>(1));
      }
      group.add(fact);
      previous = fact;
    }
    var routed = new ArrayList<HolderFacts>(groups.size());
    groups.forEach((holder, holderFacts) ->
        routed.add(RoutedFacts.encodeHolderFacts(holder, holderFacts, environment)));
    return routed;
  }

  /** Returns the time of the last link change that this process applied, or zero. */
  public long getLinksChangedAt() {
    return linksChangedAt;
  }

  /** Returns the time of the last merge or split that this instance applied, or zero. */
  long getIdentityChangedAt() {
    return identityChangedAt;
  }

  public @Nullable IdentityChange getChange(String changeId, long asOf) {
    return changes.get(Keys.encode(changeId), asOf);
  }

  public List<IdentityChange> listChanges(String prefix, String afterId, long asOf, int limit) {
    return changes.listByPrefix(prefix, afterId, asOf, limit);
  }

  public @Nullable PatientPair getPatientPair(String pairId, long asOf) {
    return patientPairs.get(Keys.encode(pairId), asOf);
  }

  /**
   * Lists the ids of the pairs with {@code patientId} that have {@code merged_ids}, at any time.
   */
  public Iterable<String> scanMergedIds(String sourceId, String patientId) {
    byte[] prefix = Keys.encode(sourceId, patientId);
    return Iterables.transform(
        RowScanner.scanRows(
            patientPairs.reader(),
            Table.MERGED_PATIENT_IDS,
            prefix,
            Keys.getPrefixEnd(prefix),
            false),
        row -> Keys.decodeId(row.value()));
  }

  void applyChange(
      CatalogChange change, long systemTime, int engineVersion, KeyValueWriter writer) {
    for (Member member : change.getMembersList()) {
      members.put(writer, Keys.encode(member.getMemberId()), systemTime, member.toByteString());
    }
    for (Link link : change.getLinksList()) {
      links.put(link, systemTime, writer);
      linksChangedAt = systemTime;
    }
    StrongIdIndex.Editor earlierIndex = strongIds.new Editor(systemTime);
    if (!EngineFeature.PATIENT_MATCHING.isEnabledIn(engineVersion)) {
      for (SourcePatient patient : change.getSourcePatientsList()) {
        Identifier id = patient.getIdentifier();
        earlierIndex.replacePatient(
            sourcePatients.get(id.getSourceId(), id.getPatientId()),
            patient,
            change.hasIdentityChange());
      }
    }
    sourcePatients.applyChange(change, systemTime, engineVersion, writer);
    // A replica may or may not see this entry's own links before they are committed.
    earlierIndex.writeEarlierHolders(
        id -> getHolder(id.getSourceId(), id.getPatientId(), systemTime - 1), writer);
    if (change.hasPatientPair()) {
      PatientPair pair = change.getPatientPair();
      patientPairs.put(writer, Keys.encode(pair.getPairId()), systemTime, pair.toByteString());
      for (int index = 0; index < pair.getMergedIdsCount(); index++) {
        Identifier id = pair.getMergedIds(index);
        String otherId = pair.getMergedIds(1 - index).getPatientId();
        byte[] key = Keys.append(Keys.encode(id.getSourceId(), id.getPatientId()), otherId);
        writer.put(Table.MERGED_PATIENT_IDS, key, Keys.encode(otherId));
      }
    }
    if (change.hasIdentityChange()) {
      identityChangedAt = systemTime;
      var stamped = change.getIdentityChange().toBuilder().setSystemTime(systemTime).build();
      changes.put(writer, Keys.encode(stamped.getChangeId()), systemTime, stamped.toByteString());
    }
  }

  /** Called after the commit of {@code change}, and before its position is published. */
  void invalidateCache(CatalogChange change) {
    change
        .getMembersList()
        .forEach(member -> memberCache.invalidateKey(Keys.encode(member.getMemberId())));
  }
}
