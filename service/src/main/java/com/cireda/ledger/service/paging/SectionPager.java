package com.cireda.ledger.service.paging;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Schedule;
import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.timeline.ChartRecords;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.AsOf;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Ordering;
import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Collects one page of an answer that consists of several lists. Each call is one section, so every
 * page must make the same calls in the same order. A cursor is a section, a key in hex and a count
 * of that key's items to skip.
 */
public final class SectionPager {
  private static final Pattern CURSOR =
      Pattern.compile("([0-9]{1,9})\\.([0-9a-f]*)\\.([0-9]{1,9})");

  /**
   * Bounds one request's work when few rows have items; the page is then short. From engine version
   * 4 it is never empty.
   */
  private static final int MAX_SCANNED_BYTES = 32 << 20;

  private final ScanLimit limit;
  private final int maxItemCount;
  private int startSection;
  private byte[] startKey = Keys.FIRST;
  private int skipCount;
  private int section = -1;
  private int itemCount;
  private long itemBytes;
  private long scannedBytes;
  private @Nullable String nextCursor;

  public SectionPager(PageRequest request) {
    limit = ScanLimit.ofPage(request.limit());
    maxItemCount = request.limit();
    if (!request.cursor().isEmpty()) {
      Matcher cursor = CURSOR.matcher(request.cursor());
      if (!cursor.matches() || cursor.group(2).length() % 2 != 0) {
        throw PageRequest.createCursorError();
      }
      startSection = Integer.parseInt(cursor.group(1));
      startKey = HexFormat.of().parseHex(cursor.group(2));
      skipCount = Integer.parseInt(cursor.group(3));
    }
  }

  /** Returns this page's share of the facts that {@code reader} lists from a start index on. */
  public List<Fact> collectFacts(IntFunction<Iterable<ChartRecords.Part<Fact>>> reader) {
    var facts = new ArrayList<Fact>();
    if (!beginSection()) {
      return List.of();
    }
    long startIndex = startKey.length == Long.BYTES ? Keys.decodeNumber(startKey) : 0;
    for (var part : reader.apply(Math.clamp(startIndex, 0, Integer.MAX_VALUE))) {
      byte[] key = part.startIndex() == 0 ? Keys.FIRST : Keys.encode((long) part.startIndex());
      addItems(key, part.items(), Fact::getSerializedSize, facts);
      if (nextCursor != null) {
        break;
      }
    }
    return facts;
  }

  /** Returns this page's part of the items in a member's events after {@code afterTime}. */
  public <T> List<T> collectEvents(
      Snapshot snapshot, String memberId, long afterTime, Function<MemberEvent, List<T>> expand) {
    if (!beginSection()) {
      return List.of();
    }
    long scanAfter =
        startKey.length == Long.BYTES
            ? Math.max(afterTime + 1, Keys.decodeNumber(startKey)) - 1
            : afterTime;
    return collectRows(
        snapshot,
        snapshot.scanEvents(memberId, scanAfter),
        event -> Keys.encode(event.getSystemTime()),
        expand);
  }

  /**
   * Returns this page's part of the versions whose keys start with {@code prefix} and that pass
   * {@code filter}.
   */
  public List<RecommendationVersion> collectVersions(
      Snapshot snapshot, String memberId, byte[] prefix, Predicate<RecommendationVersion> filter) {
    return collectVersions(snapshot, memberId, prefix, List.of(), filter);
  }

  /** Does not read each of {@code lastSkipped} and the earlier versions of its rule. */
  public List<RecommendationVersion> collectVersions(
      Snapshot snapshot,
      String memberId,
      byte[] prefix,
      List<VersionId> lastSkipped,
      Predicate<RecommendationVersion> filter) {
    if (!beginSection()) {
      return List.of();
    }
    byte[] from = Arrays.compareUnsigned(startKey, prefix) > 0 ? startKey : prefix;
    var ranges = new ArrayList<Iterable<RecommendationVersion>>();
    for (VersionId skipped :
        Ordering.from(Comparator.comparing(VersionId::encodeKey, Arrays::compareUnsigned))
            .sortedCopy(lastSkipped)) {
      byte[] ruleStart = new VersionId(memberId, skipped.ruleId(), 0).encodeKey();
      if (Arrays.compareUnsigned(from, ruleStart) < 0) {
        ranges.add(snapshot.scanVersions(memberId, from, ruleStart));
      }
      from = Comparators.max(from, Keys.getSuccessor(skipped.encodeKey()), Arrays::compareUnsigned);
    }
    ranges.add(snapshot.scanVersions(memberId, from, Keys.getPrefixEnd(prefix)));
    return collectRows(
        snapshot,
        Iterables.concat(ranges),
        version -> VersionId.of(version).encodeKey(),
        version -> filter.test(version) ? List.of(version) : List.of());
  }

  /** Returns this page's part of all visits that name {@code memberId}. */
  public List<Visit> collectVisits(Snapshot snapshot, String memberId) {
    if (!beginSection()) {
      return List.of();
    }
    // One more than the page has room for gives the next page's key.
    return collectRows(
        snapshot,
        snapshot
            .catalog()
            .getSchedule()
            .listAllVisits(
                memberId, startKey, snapshot.asOf(), maxItemCount - itemCount + skipCount + 1),
        visit -> Schedule.encodeKey(memberId, visit),
        List::of);
  }

  public <T> AsOf<T> toPage(Snapshot snapshot, T value) {
    return new AsOf<>(snapshot.asOf(), value, nextCursor);
  }

  /** Returns whether the page includes the section. */
  private boolean beginSection() {
    if (++section > startSection) {
      startKey = Keys.FIRST;
      skipCount = 0;
    }
    return section >= startSection && nextCursor == null;
  }

  private <R extends MessageLite, T> List<T> collectRows(
      Snapshot snapshot,
      Iterable<R> rows,
      Function<R, byte[]> encodeKey,
      Function<R, List<T>> expand) {
    var page = new ArrayList<T>();
    for (R row : rows) {
      if (scannedBytes >= MAX_SCANNED_BYTES
          && (itemCount > 0 || !snapshot.getEnvironment().isEnabled(EngineFeature.LIST_INDEXES))) {
        endPage(encodeKey.apply(row), 0);
      } else {
        scannedBytes += row.getSerializedSize();
        List<T> items = expand.apply(row);
        addItems(encodeKey.apply(row), items, _ -> row.getSerializedSize() / items.size(), page);
      }
      if (nextCursor != null) {
        break;
      }
    }
    return page;
  }

  private <T> void addItems(
      byte[] key, Iterable<T> items, ToIntFunction<T> measureBytes, List<T> page) {
    int index = 0;
    for (T item : items) {
      if (skipCount > 0) {
        skipCount--;
      } else if (limit.isReachedBy(itemCount, itemBytes)) {
        endPage(key, index);
        break;
      } else {
        page.add(item);
        itemCount++;
        itemBytes += measureBytes.applyAsInt(item);
      }
      index++;
    }
  }

  private void endPage(byte[] key, int itemIndex) {
    nextCursor = section + "." + HexFormat.of().formatHex(key) + "." + itemIndex;
  }
}
