package com.cireda.ledger.engine.catalog;

import com.cireda.ledger.engine.patient.PlainNames;
import com.cireda.ledger.engine.patient.matching.BlockingKeys;
import com.cireda.ledger.engine.patient.matching.Person;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.KeyValueWriter;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.model.StrongIdHolders;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The source patients and the members that have each strong identifier, and from engine version 5
 * the members with each {@link BlockingKeys#findNamesakeKey}.
 */
public final class StrongIdIndex {
  /** Bounds the row of a number that many people were given as a placeholder. */
  private static final int MAX_HOLDER_COUNT = 48;

  private final VersionedTable<StrongIdHolders> strongIds;
  private final VersionedTable<StrongIdHolders> sharedStrongIds;

  StrongIdIndex(KeyValueReader reader) {
    strongIds = VersionedTable.of(reader, Table.STRONG_IDS, StrongIdHolders.parser());
    sharedStrongIds = VersionedTable.of(reader, Table.SHARED_STRONG_IDS, StrongIdHolders.parser());
  }

  public StrongIdHolders getHolders(String strongId, long asOf) {
    return Objects.requireNonNullElse(
        strongIds.get(Keys.encode(strongId), asOf), StrongIdHolders.getDefaultInstance());
  }

  /** Lists the strong identifiers that have had several holders and pass {@code filter}. */
  public List<StrongIdHolders> listShared(
      String afterId, long asOf, int limit, Predicate<StrongIdHolders> filter) {
    return sharedStrongIds.listValues(
        Keys.getSuccessor(Keys.encode(afterId)), Keys.LAST, asOf, ScanLimit.ofPage(limit), filter);
  }

  /**
   * Iterates over the strong identifiers that have had several holders, from {@code firstId} on.
   */
  public Iterable<StrongIdHolders> scanShared(String firstId, long asOf) {
    return FluentIterable.from(sharedStrongIds.scanRows(Keys.encode(firstId), Keys.LAST))
        .transformAndConcat(row ->
            Stream.ofNullable(sharedStrongIds.decodeValue(row.key(), row.value(), asOf)).toList());
  }

  private static final class Holders {
    final List<Identifier> identifiers;
    final List<String> memberIds;
    int omittedCount;
    boolean isChanged;
    boolean isSeparated;

    Holders(StrongIdHolders stored) {
      identifiers = new ArrayList<>(stored.getIdentifiersList());
      memberIds = new ArrayList<>(stored.getMemberIdsList());
      omittedCount = stored.getOmittedCount();
    }
  }

  /** Collects one entry's changes. */
  final class Editor {
    private final long systemTime;
    private final Map<String, Holders> edited = new TreeMap<>();

    Editor(long systemTime) {
      this.systemTime = systemTime;
    }

    /** A split lists the patients that it moves, whose holder is about to change. */
    void replacePatient(SourcePatient previous, SourcePatient patient, boolean isMoved) {
      replaceHolder(
          patient.getIdentifier(),
          previous.getStrongIdsList(),
          patient.getStrongIdsList(),
          holders -> holders.identifiers);
      if (isMoved) {
        for (String strongId : patient.getStrongIdsList()) {
          Holders holders = editHolders(strongId);
          holders.isSeparated |= holders.identifiers.size() + holders.memberIds.size() > 1;
        }
      }
    }

    void replaceMember(Member previous, Member member) {
      replaceHolder(
          member.getMemberId(),
          previous.getStrongIdsList(),
          member.getStrongIdsList(),
          holders -> holders.memberIds);
    }

    /** The index may lack {@code previous}, if an earlier release stored it. */
    void replaceNamesake(Member previous, Member member) {
      Optional<String> nextKey = findNamesakeKey(member);
      findNamesakeKey(previous)
          .filter(key -> !nextKey.equals(Optional.of(key)))
          .ifPresent(key -> editHolders(key).memberIds.remove(member.getMemberId()));
      nextKey.ifPresent(key -> {
        markLinked(key);
        if (!Objects.requireNonNull(edited.get(key)).memberIds.contains(member.getMemberId())) {
          editHolders(key).memberIds.add(member.getMemberId());
        }
      });
    }

    private static Optional<String> findNamesakeKey(Member member) {
      return BlockingKeys.findNamesakeKey(
          Person.of(PlainNames.listSpellings(member).getLast(), List.of()));
    }

    private <T> void replaceHolder(
        T holder, List<String> before, List<String> after, Function<Holders, List<T>> getList) {
      for (String strongId : before) {
        if (!after.contains(strongId)) {
          Holders holders = editHolders(strongId);
          if (!getList.apply(holders).remove(holder)) {
            holders.omittedCount = Math.max(0, holders.omittedCount - 1);
          }
        }
      }
      for (String strongId : after) {
        if (!before.contains(strongId)) {
          getList.apply(editHolders(strongId)).add(holder);
        }
      }
    }

    /** Checks again whether the number is shared, because a holder has gained a member. */
    void markLinked(String strongId) {
      edited.computeIfAbsent(strongId, _ -> new Holders(getHolders(strongId, systemTime)));
    }

    private Holders editHolders(String strongId) {
      markLinked(strongId);
      Holders holders = Objects.requireNonNull(edited.get(strongId));
      holders.isChanged = true;
      return holders;
    }

    /** Counts only members as holders, because nearly every patient is unlinked at first. */
    void writeHolders(Function<Identifier, String> getHolder, KeyValueWriter writer) {
      edited.forEach((strongId, holders) -> {
        holders.omittedCount +=
            Math.max(0, holders.identifiers.size() - MAX_HOLDER_COUNT)
                + Math.max(0, holders.memberIds.size() - MAX_HOLDER_COUNT);
        Stream<String> memberIds =
            Stream.concat(
                holders.memberIds.stream(),
                holders.identifiers.stream().map(getHolder).filter(Keys::isMember));
        putHolders(strongId, holders, memberIds.distinct().count() > 1, writer);
      });
    }

    /** As engine versions 1 to 3 did. */
    void writeEarlierHolders(Function<Identifier, String> getHolder, KeyValueWriter writer) {
      edited.forEach((strongId, holders) -> {
        holders.omittedCount = 0;
        if (holders.identifiers.size() <= MAX_HOLDER_COUNT) {
          long holderCount = holders.identifiers.stream().map(getHolder).distinct().count();
          putHolders(strongId, holders, holderCount > 1, writer);
        }
      });
    }

    private void putHolders(
        String strongId, Holders holders, boolean isShared, KeyValueWriter writer) {
      byte[] key = Keys.encode(strongId);
      ByteString value =
          StrongIdHolders.newBuilder()
              .setStrongId(strongId)
              .addAllIdentifiers(Iterables.limit(holders.identifiers, MAX_HOLDER_COUNT))
              .addAllMemberIds(Iterables.limit(holders.memberIds, MAX_HOLDER_COUNT))
              .setOmittedCount(holders.omittedCount)
              .build()
              .toByteString();
      if (holders.isChanged) {
        strongIds.put(writer, key, systemTime, value);
      }
      if (isShared || holders.isSeparated || sharedStrongIds.get(key, systemTime) != null) {
        sharedStrongIds.put(writer, key, systemTime, value);
      }
    }
  }
}
