package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.RowScanner;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Tells without a read that a source has never merged a patient id with another, which every claim
 * row asks (journal/claims-row.md). One thread loads it; the rest is thread-safe.
 */
public final class MergedIdFilter {
  /** Beyond this, more than 3% of the other ids pass. */
  private static final int EXPECTED_ID_COUNT = 1_000_000;

  private static final int MEMBERS_PER_STEP = 8192;

  private final VersionedTable<Member> members;
  private final BooleanSupplier hasUnindexedMerges;
  private final Supplier<BloomFilter<Integer>> hashes =
      Suppliers.memoize(() -> BloomFilter.create(Funnels.integerFunnel(), EXPECTED_ID_COUNT));
  private volatile boolean isEmpty = true;
  private volatile boolean isLoaded;
  private byte[] unreadMemberKey = Keys.FIRST;

  /**
   * If {@code hasUnindexedMerges}, any two ids of one source that have shared a member may be
   * merged.
   */
  MergedIdFilter(VersionedTable<Member> members, BooleanSupplier hasUnindexedMerges) {
    this.members = members;
    this.hasUnindexedMerges = hasUnindexedMerges;
  }

  public boolean mayContain(String sourceId, String patientId) {
    return !isLoaded || (!isEmpty && hashes.get().mightContain(hashId(sourceId, patientId)));
  }

  /** Must precede the commit of {@code change}. */
  void addIds(CatalogChange change, int engineVersion) {
    change
        .getPatientPair()
        .getMergedIdsList()
        .forEach(id -> addId(id.getSourceId(), id.getPatientId()));
    if (!EngineFeature.INDEXED_MERGES.isEnabledIn(engineVersion) || change.hasIdentityChange()) {
      change.getMembersList().forEach(this::addSharedIds);
    }
  }

  private void addId(String sourceId, String patientId) {
    hashes.get().put(hashId(sourceId, patientId));
    isEmpty = false;
  }

  /** Adds the ids of each source that {@code member} has several of. */
  private void addSharedIds(Member member) {
    Multiset<String> sourceIds =
        HashMultiset.create(Lists.transform(member.getIdentifiersList(), Identifier::getSourceId));
    for (Identifier id : member.getIdentifiersList()) {
      if (sourceIds.count(id.getSourceId()) > 1) {
        addId(id.getSourceId(), id.getPatientId());
      }
    }
  }

  /** Adds the next stored ids, if any remain. */
  public void loadNextIds() {
    if (isLoaded || (hasUnindexedMerges.getAsBoolean() && loadNextMembers())) {
      return;
    }
    for (Row row :
        RowScanner.scanRows(
            members.reader(), Table.MERGED_PATIENT_IDS, Keys.FIRST, Keys.LAST, false)) {
      String[] ids = Keys.decodeId(row.key()).split("\0", 3);
      addId(ids[0], ids[1]);
    }
    isLoaded = true;
  }

  private static int hashId(String sourceId, String patientId) {
    return sourceId.hashCode() * 0x9E3779B9 + patientId.hashCode();
  }

  /** Returns whether more may remain. */
  private boolean loadNextMembers() {
    List<Row> rows =
        members.reader().scan(Table.MEMBERS, unreadMemberKey, Keys.LAST, MEMBERS_PER_STEP, false);
    for (Row row : rows) {
      members
          .decodeVersions(row.value())
          .versions()
          .forEach(version -> addSharedIds(Objects.requireNonNull(version.value())));
      unreadMemberKey = Keys.getSuccessor(row.key());
    }
    return rows.size() == MEMBERS_PER_STEP;
  }
}
