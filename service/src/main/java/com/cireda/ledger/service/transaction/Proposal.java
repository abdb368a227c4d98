package com.cireda.ledger.service.transaction;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.model.AuditRecord;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.MemberUpdate;
import com.cireda.ledger.model.Slice;
import com.cireda.ledger.model.SplitLease.PackageHolders;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A log entry under construction. The log admits or voids it as a whole. */
public final class Proposal {
  /** Admits the entry only if {@code minimum <= register <= maximum}; an unset register is 0. */
  public record Condition(String register, long minimum, long maximum) {}

  /** Sets the register to {@code value}, or to the entry's own index when that is empty. */
  public record Update(String register, OptionalLong value) {}

  public interface Savepoint {
    /**
     * Discards later claims and edits, and invalidates every builder that the proposal returned.
     */
    void rollBack();
  }

  private final List<Condition> conditions = new ArrayList<>();
  private final List<Update> updates = new ArrayList<>();
  private final SortedMap<Integer, Slice.Builder> slices = new TreeMap<>();
  private final Map<Integer, ByteSpan> encodedSlices = new LinkedHashMap<>();
  private final KeyList exclusiveKeys = new KeyList();
  private final KeyList sharedKeys = new KeyList();
  private long readIndex;
  private List<String> advisedMemberIds = List.of();
  private Supplier<List<PackageHolders>> packageHolders = List::of;
  private CatalogChange.@Nullable Builder catalogChange;
  private long clockAdvanceMicros;
  private long itemBytes;
  private final Set<String> refusedRowKeys = new HashSet<>();
  private boolean completesRequest = true;

  /** Requires that no entry after {@code index} has called {@link #markChanged} on the register. */
  public Proposal requireUnchanged(String register, long index) {
    conditions.add(new Condition(register, 0, index));
    return this;
  }

  /** Requires that the entry's system time is before {@code deadline}, however it is delayed. */
  public Proposal requireBefore(long deadline) {
    if (deadline != Long.MAX_VALUE) {
      conditions.add(new Condition(Registers.SYSTEM_TIME, 0, deadline - 1));
    }
    return this;
  }

  public Proposal markChanged(String register) {
    updates.add(new Update(register, OptionalLong.empty()));
    return this;
  }

  public Proposal compareAndSet(String register, long expected, long value) {
    conditions.add(new Condition(register, expected, expected));
    updates.add(new Update(register, OptionalLong.of(value)));
    return this;
  }

  /** Voids the entry if another one after the read index has claimed {@code key}. */
  public void claimExclusive(long key) {
    exclusiveKeys.add(key);
  }

  /** Voids the entry if another one after the read index has claimed {@code key} exclusively. */
  public void claimShared(long key) {
    sharedKeys.add(key);
  }

  /** Leaves the request's id to a later entry, so that a resend continues after this one. */
  public Proposal markPreliminary() {
    completesRequest = false;
    return this;
  }

  boolean completesRequest() {
    return completesRequest;
  }

  /** Names the members whose {@link ChartRepair} must precede the entry. */
  public void setAdvisedMemberIds(List<String> memberIds) {
    advisedMemberIds = memberIds;
  }

  List<String> getAdvisedMemberIds() {
    return advisedMemberIds;
  }

  /** Sets what the lease lists if the entry is a split and void. See {@link SplitGuard}. */
  void setPackageHolders(Supplier<List<PackageHolders>> holders) {
    packageHolders = holders;
  }

  List<PackageHolders> readPackageHolders() {
    return packageHolders.get();
  }

  public Proposal setReadIndex(long index) {
    readIndex = index;
    return this;
  }

  public Proposal advanceClock(long micros) {
    clockAdvanceMicros = micros;
    return this;
  }

  public Slice.Builder editSlice(int partition) {
    return slices.computeIfAbsent(partition, _ -> Slice.newBuilder());
  }

  public CatalogChange.Builder editCatalog() {
    if (catalogChange == null) {
      catalogChange = CatalogChange.newBuilder();
    }
    return catalogChange;
  }

  /** Counts {@code byteCount} of derived quarantine changes, and returns their total. */
  public long addItemBytes(int byteCount) {
    itemBytes += byteCount;
    return itemBytes;
  }

  /** Notes that the row with {@code rowKey} is quarantined instead of saved. */
  public void markRefused(String rowKey) {
    refusedRowKeys.add(rowKey);
  }

  public boolean isRefused(String rowKey) {
    return refusedRowKeys.contains(rowKey);
  }

  public Savepoint createSavepoint() {
    CatalogChange savedChange = buildCatalogChange();
    int exclusiveKeyCount = exclusiveKeys.keyCount;
    int sharedKeyCount = sharedKeys.keyCount;
    long savedItemBytes = itemBytes;
    Map<Integer, Slice> savedSlices =
        Map.copyOf(Maps.transformValues(slices, Slice.Builder::build));
    return () -> {
      catalogChange = savedChange == null ? null : savedChange.toBuilder();
      exclusiveKeys.keyCount = exclusiveKeyCount;
      sharedKeys.keyCount = sharedKeyCount;
      itemBytes = savedItemBytes;
      slices.clear();
      slices.putAll(Maps.transformValues(savedSlices, Slice::toBuilder));
    };
  }

  /** Returns the size of the edited slices, the catalog change and the claims. */
  public long countBytes() {
    return streamSlices().mapToLong(slice -> slice.build().getSerializedSize()).sum()
        + (catalogChange == null ? 0 : catalogChange.build().getSerializedSize())
        + (long) Long.BYTES * (exclusiveKeys.keyCount + sharedKeys.keyCount);
  }

  public List<Condition> getConditions() {
    return conditions;
  }

  public List<Update> getUpdates() {
    return updates;
  }

  public long getReadIndex() {
    return readIndex;
  }

  public long[] getExclusiveKeys() {
    return exclusiveKeys.toArray();
  }

  public long[] getSharedKeys() {
    return sharedKeys.toArray();
  }

  /** Whether the entry would change nothing but registers. */
  boolean isEmpty() {
    return countSlices() == 0
        && clockAdvanceMicros == 0
        && (catalogChange == null || catalogChange.build().getSerializedSize() == 0);
  }

  boolean changesMembers() {
    return catalogChange != null && catalogChange.getMembersCount() > 0;
  }

  /** Returns the holders whose facts the entry's merges, splits and links import. */
  public Stream<String> streamImportHolders() {
    return streamSlices()
        .flatMap(slice -> slice.getMemberUpdatesList().stream())
        .flatMap(update -> update.getImportsList().stream())
        .map(MemberUpdate.Import::getHolder);
  }

  Stream<Slice.Builder> streamSlices() {
    return slices.values().stream();
  }

  /** Removes and returns the audit record, if the entry has one. */
  @Nullable AuditRecord removeAudit() {
    for (var iterator = slices.values().iterator(); iterator.hasNext(); ) {
      Slice.Builder slice = iterator.next();
      if (slice.hasAudit()) {
        AuditRecord audit = slice.getAudit();
        if (slice.clearAudit().build().getSerializedSize() == 0) {
          iterator.remove();
        }
        return audit;
      }
    }
    return null;
  }

  public int countSlices() {
    return slices.size() + encodedSlices.size();
  }

  public boolean hasSlice(int partition) {
    return slices.containsKey(partition) || encodedSlices.containsKey(partition);
  }

  /** Sets the whole slice of a partition for which {@link #editSlice} is not called. */
  public void putEncodedSlice(int partition, ByteSpan slice) {
    encodedSlices.put(partition, slice);
  }

  /** Returns the serialized slices by partition. */
  public Map<Integer, ByteSpan> encodeSlices() {
    var encoded = new LinkedHashMap<>(encodedSlices);
    slices.forEach(
        (partition, slice) -> encoded.put(partition, ByteSpan.of(slice.build().toByteArray())));
    return encoded;
  }

  /** Returns the broadcast part, or null when the entry has none. */
  public @Nullable CatalogChange buildCatalogChange() {
    return catalogChange == null ? null : catalogChange.build();
  }

  public long getClockAdvanceMicros() {
    return clockAdvanceMicros;
  }

  private static final class KeyList {
    private long[] keys = new long[0];
    private int keyCount;

    void add(long key) {
      if (keyCount == keys.length) {
        keys = Arrays.copyOf(keys, 4 * keyCount + 4);
      }
      keys[keyCount++] = key;
    }

    long[] toArray() {
      return Arrays.copyOf(keys, keyCount);
    }
  }
}
