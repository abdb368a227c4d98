package com.cireda.ledger.feeds.load;

import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.ObservationBatch.ArchivedMessage;
import com.cireda.ledger.client.api.QuarantineItem;
import com.cireda.ledger.client.transport.ApiException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Commits one batch, and quarantines what the cluster refuses.
 *
 * <p>Each request with ties derives the next one's idempotency key from its system time. So a
 * repeated import applies none of them again, unless an earlier one differs; then it applies all
 * that follow.
 */
final class BatchSender {
  private final FeedClient feed;
  private final RepeatCounter repeats;
  private final List<String> clusterCauses = new ArrayList<>();
  private String requestKey;

  BatchSender(FeedClient feed, RepeatCounter repeats, String requestKey) {
    this.repeats = repeats;
    this.feed = feed;
    this.requestKey = requestKey;
  }

  void commitItems(List<LoadItem> items) {
    Tasks.sendIsolatingRefusals(items, this::sendItems, this::isolateRefusedFacts);
  }

  String getNextRequestKey() {
    return requestKey;
  }

  /** Returns the causes for which the cluster itself quarantined rows. */
  List<String> getClusterCauses() {
    return clusterCauses;
  }

  private void sendItems(List<LoadItem> items) {
    List<Observation> observations = new ArrayList<>(items.size());
    items.forEach(item -> observations.addAll(item.translation().getObservations()));
    List<QuarantineItem> quarantined =
        items.stream()
            .flatMap(item ->
                Stream.concat(
                    item.hasErrors()
                        ? Stream.of(item.toQuarantineItem())
                        : SkippedLines.findLatentItem(item).stream(),
                    WrappedIds.streamLatentItems(item)))
            .toList();
    List<ArchivedMessage> archived =
        items.stream().flatMap(item -> item.listArchivedParts().stream()).toList();
    if (!observations.isEmpty() || !quarantined.isEmpty() || !archived.isEmpty()) {
      sendBatch(
          new ObservationBatch(
              observations, null, quarantined.isEmpty() ? null : quarantined, null, archived));
    }
  }

  /** Saves the acceptable facts of a refused record, and quarantines it if any is left over. */
  private void isolateRefusedFacts(LoadItem item, ApiException unused) {
    boolean isCounted = item.hasErrors();
    List<Observation> observations = item.translation().getObservations();
    Tasks.sendIsolatingRefusals(
        List.copyOf(observations),
        facts -> sendBatch(ObservationBatch.of(facts, null)),
        (fact, refusal) -> {
          observations.remove(fact);
          item.translation().setPartTypes(Optional.ofNullable(fact.type()).stream().toList());
          item.translation().addError("refused by the cluster: " + refusal.getMessage());
        });
    for (ArchivedMessage part : item.listArchivedParts()) {
      sendBatch(new ObservationBatch(List.of(), null, null, null, List.of(part)));
    }
    if (item.hasErrors()) {
      QuarantineItem named =
          (isCounted ? item : repeats.distinguishRepeat(item)).toQuarantineItem();
      // The patient id may be what the cluster refuses.
      Tasks.sendIsolatingRefusals(
          List.of(named),
          this::sendQuarantined,
          (_, _) ->
              sendQuarantined(
                  List.of(
                      new QuarantineItem(
                          named.quarantineId(),
                          named.file(),
                          named.line(),
                          named.cause(),
                          named.format(),
                          named.content()))));
    }
  }

  private void sendQuarantined(List<QuarantineItem> items) {
    sendBatch(new ObservationBatch(List.of(), null, items, null));
  }

  private void sendBatch(ObservationBatch batch) {
    boolean hasTie = batch.observations().stream().anyMatch(fact -> fact.tie() != null);
    FeedClient.Receipt receipt =
        feed.commitBatch(batch, hasTie ? requestKey : UUID.randomUUID().toString());
    clusterCauses.addAll(receipt.quarantineCauses());
    if (hasTie) {
      requestKey = LoadItem.computeDigest(requestKey + receipt.systemTime());
    }
  }
}
