package com.cireda.ledger.feeds.load;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.QuarantineItem;
import com.cireda.ledger.client.transport.ApiException;
import com.cireda.ledger.feeds.Instruction.IdentityEvent;
import com.cireda.ledger.feeds.Instruction.MergedIdRetraction;
import com.cireda.ledger.feeds.InvalidRecordException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Commits records in bounded batches, several at a time. Revisions make the order of facts
 * irrelevant; identity events alone are applied in input order. Not thread-safe.
 */
final class Loader {
  private static final int BATCH_ROW_COUNT = 5000;
  private static final int BATCH_SIZE_BYTES = 4 << 20;
  private static final int IN_FLIGHT_BATCH_COUNT_MAX = 12;

  private record Batch(List<LoadItem> items, CompletableFuture<Void> task) {}

  private final SourceSession session;
  private final LoadCounts counts;
  private final Consumer<QuarantineItem> onQuarantined;
  private final @Nullable Enrolment enrolment;
  private final IdentityEvents identityEvents;
  private final Deque<Batch> inFlight = new ArrayDeque<>();
  private List<LoadItem> openItems = new ArrayList<>();
  private int openRowCount;
  private long openSizeBytes;
  private long completedCount;

  Loader(
      SourceSession session,
      boolean enroll,
      LoadCounts counts,
      Consumer<QuarantineItem> onQuarantined) {
    this.session = session;
    this.counts = counts;
    this.onQuarantined = onQuarantined;
    enrolment = enroll ? new Enrolment(session, counts) : null;
    identityEvents = new IdentityEvents(session, enroll);
  }

  void addItem(LoadItem item) {
    List<IdentityEvent> events = item.listInstructions(IdentityEvent.class);
    if (!events.isEmpty()) {
      sendOpenBatch();
      applyIdentityEvents(item, events);
    }
    item.listInstructions(MergedIdRetraction.class)
        .forEach(retraction -> addRetractions(item, retraction));
    openItems.add(item);
    openRowCount += Math.max(1, item.translation().getObservations().size());
    openSizeBytes += item.record().sizeBytes();
    if (openRowCount >= BATCH_ROW_COUNT || openSizeBytes >= BATCH_SIZE_BYTES) {
      sendOpenBatch();
    }
  }

  /** Returns once every added record is committed or quarantined. */
  void flush() {
    sendOpenBatch();
    while (!inFlight.isEmpty()) {
      finishOldestBatch();
    }
  }

  /** Returns how many of the first records added need nothing more. */
  long getCompletedCount() {
    return completedCount;
  }

  private void applyIdentityEvents(LoadItem item, List<IdentityEvent> events) {
    if (enrolment != null) {
      enrolment.enrollPatients(List.of(item));
    }
    for (IdentityEvent event : events) {
      try {
        counts.identityChangeCount += identityEvents.applyEvent(event) ? 1 : 0;
      } catch (InvalidRecordException e) {
        item.translation().addError(e.getMessage());
      } catch (ApiException e) {
        if (!SourceSession.isRefusal(e)) {
          throw e;
        }
        item.translation().addError("the identity change was refused: " + e.getMessage());
      }
    }
  }

  private void addRetractions(LoadItem item, MergedIdRetraction retraction) {
    try {
      for (String mergedId : identityEvents.listMergedIds(retraction.patientId())) {
        item.translation()
            .addObservation(
                Observation.ofRetraction(
                    mergedId,
                    retraction.recordIdFormatter().apply(mergedId),
                    retraction.revision()));
      }
    } catch (ApiException e) {
      if (!SourceSession.isRefusal(e)) {
        throw e;
      }
      item.translation().addError("the patient's merged ids cannot be read: " + e.getMessage());
    }
  }

  private void sendOpenBatch() {
    if (openItems.isEmpty()) {
      return;
    }
    List<LoadItem> items = openItems;
    openItems = new ArrayList<>();
    openRowCount = 0;
    openSizeBytes = 0;
    if (enrolment != null) {
      enrolment.enrollPatients(items);
    }
    while (inFlight.size() >= IN_FLIGHT_BATCH_COUNT_MAX
        || (!inFlight.isEmpty() && inFlight.getFirst().task().isDone())) {
      finishOldestBatch();
    }
    inFlight.add(
        new Batch(
            items,
            Tasks.startTask(() ->
                Tasks.sendIsolatingRefusals(items, this::sendItems, this::isolateRefusedFacts))));
  }

  private void sendItems(List<LoadItem> items) {
    List<Observation> observations = new ArrayList<>(items.size());
    items.forEach(item -> observations.addAll(item.translation().getObservations()));
    List<QuarantineItem> quarantined =
        items.stream().filter(LoadItem::hasErrors).map(LoadItem::toQuarantineItem).toList();
    if (!observations.isEmpty() || !quarantined.isEmpty()) {
      session
          .feed()
          .sendBatch(
              new ObservationBatch(
                  observations, null, quarantined.isEmpty() ? null : quarantined, null));
    }
  }

  /** Saves the acceptable facts of a refused record, and quarantines it if any is left over. */
  private void isolateRefusedFacts(LoadItem item, ApiException unused) {
    List<Observation> observations = item.translation().getObservations();
    Tasks.sendIsolatingRefusals(
        List.copyOf(observations),
        facts -> session.feed().sendBatch(ObservationBatch.of(facts, null)),
        (fact, refusal) -> {
          observations.remove(fact);
          item.translation().addError("refused by the cluster: " + refusal.getMessage());
        });
    if (item.hasErrors()) {
      session
          .feed()
          .sendBatch(new ObservationBatch(List.of(), null, List.of(item.toQuarantineItem()), null));
    }
  }

  private void finishOldestBatch() {
    Batch batch = inFlight.removeFirst();
    Tasks.joinTask(batch.task());
    for (LoadItem item : batch.items()) {
      counts.addItem(item);
      if (item.hasErrors()) {
        onQuarantined.accept(item.toQuarantineItem());
      }
    }
    completedCount += batch.items().size();
  }
}
