package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.QuarantineItem;
import com.cireda.ledger.service.transaction.ClaimKeys;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Plans the opening and closing of items about automatic links. Items with one subject form a
 * numbered series, of which at most one is open.
 */
public final class LinkItems {
  /** The resolution of the items that the ledger closes. */
  public static final String RESOLUTION = "matcher: the link meets its conditions again";

  private final Snapshot snapshot;
  private final ListMultimap<String, QuarantineItem> openedBySource = ArrayListMultimap.create();
  private final ListMultimap<String, String> closedIdsBySource = ArrayListMultimap.create();
  private final List<Long> reusedItemKeys = new ArrayList<>();

  LinkItems(Snapshot snapshot) {
    this.snapshot = snapshot;
  }

  public ListMultimap<String, QuarantineItem> getOpenedBySource() {
    return openedBySource;
  }

  public ListMultimap<String, String> getClosedIdsBySource() {
    return closedIdsBySource;
  }

  /** Returns the series of the doubts about a link as it is stored. */
  static String formatLinkSeries(Identifier patient) {
    return ItemReferences.LINK_PREFIX + Keys.computeDigest(Keys.formatHolder(patient));
  }

  /** Returns the series of the refused statements, which no stored evidence can close. */
  static String formatStatementSeries(Identifier patient) {
    return formatLinkSeries(patient) + "_record";
  }

  /** Returns the start of the series of the other members that a stored link's patient may be. */
  static String formatRivalPrefix(Identifier patient) {
    return "rival-" + Keys.computeDigest(Keys.formatHolder(patient)) + '_';
  }

  /**
   * Opens the next item of {@code series}, unless one is open, or a steward has resolved one that
   * {@code isEquivalent}. Returns the id of the new or that item.
   */
  @CanIgnoreReturnValue
  String openItem(
      String sourceId,
      String series,
      QuarantineItem.Builder item,
      Predicate<QuarantineItem> isEquivalent) {
    List<QuarantineItem> stored = listSeries(sourceId, series);
    for (QuarantineItem earlier : stored) {
      if (earlier.getResolution().isEmpty()) {
        reusedItemKeys.add(ClaimKeys.hashResolution(sourceId + '/' + earlier.getQuarantineId()));
        return earlier.getQuarantineId();
      }
      if (!earlier.getResolution().equals(RESOLUTION) && isEquivalent.test(earlier)) {
        return earlier.getQuarantineId();
      }
    }
    String itemId = series + '_' + stored.size();
    if (openedBySource.get(sourceId).stream()
        .noneMatch(planned -> planned.getQuarantineId().equals(itemId))) {
      openedBySource.put(sourceId, item.setQuarantineId(itemId).build());
    }
    return itemId;
  }

  /** Orders {@code proposal} against the resolution of each open item that replaces a new one. */
  void claimReusedItems(Proposal proposal) {
    reusedItemKeys.forEach(proposal::claimShared);
  }

  /** Closes the items about the stored link of {@code patient}, and those of its rivals. */
  void closeItems(Identifier patient) {
    List<QuarantineItem> stored = listSeries(patient.getSourceId(), formatLinkSeries(patient));
    if (stored.isEmpty()) {
      return;
    }
    closeOpenItems(patient.getSourceId(), stored);
    for (String sourceId : snapshot.getEnvironment().sources().keySet()) {
      closeOpenItems(
          sourceId,
          snapshot
              .catalog()
              .getQuarantine()
              .scanItems(sourceId, formatRivalPrefix(patient), snapshot.asOf()));
    }
  }

  private void closeOpenItems(String sourceId, Iterable<QuarantineItem> items) {
    for (QuarantineItem item : items) {
      if (item.getResolution().isEmpty()) {
        closedIdsBySource.put(sourceId, item.getQuarantineId());
      }
    }
  }

  private List<QuarantineItem> listSeries(String sourceId, String series) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number ->
            snapshot
                .catalog()
                .getQuarantine()
                .get(sourceId, series + '_' + number, snapshot.asOf()))
        .takeWhile(Objects::nonNull)
        .toList();
  }
}
