package com.cireda.ledger.simulator.tablets;

import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.simulator.checker.wire.PackageSummary;
import com.cireda.ledger.simulator.checker.wire.Trace;
import com.cireda.ledger.simulator.scenario.Scenario;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Generates one device's decisions, with consecutive sequence numbers. */
final class ActionGenerator {
  private static final Duration SHIFT_LENGTH = Duration.ofHours(8);
  private static final double ACCEPT_SHARE = 0.6;
  private static final double DISMISS_SHARE = 0.25;
  private static final int MIN_NOTE_LENGTH = 20;
  private static final int MAX_NOTE_LENGTH = 180;
  private static final List<String> NOTE_WORDS =
      List.of(
"""
patient daughter caregiver prescriber pharmacy reports denies called agreed declined
reviewed dose refill dizziness swelling pain weight pressure glucose pillbox labs drawn
today tomorrow next week visit since last with no and will follow up left message
"""
              .split("\\s"));

  private final Set<String> sharedMemberIds;
  private final Scenario.Syncs settings;
  private final double invalidActionShare;
  private final RandomGenerator random;
  private long lastSequence;

  ActionGenerator(
      Set<String> sharedMemberIds,
      Scenario.Syncs settings,
      double invalidActionShare,
      RandomGenerator random) {
    this.sharedMemberIds = sharedMemberIds;
    this.settings = settings;
    this.invalidActionShare = invalidActionShare;
    this.random = random;
  }

  /** Returns {@code actionCount} actions, or none if no package has a recommendation. */
  List<Action> generateActions(Collection<PackageSummary> packages, int actionCount) {
    List<PackageSummary> candidates =
        packages.stream().filter(held -> !held.versions().isEmpty()).toList();
    List<Action> actions = new ArrayList<>(actionCount);
    Instant shiftStart = Instant.now().minus(SHIFT_LENGTH).truncatedTo(ChronoUnit.SECONDS);
    while (actions.size() < actionCount && !candidates.isEmpty()) {
      PackageSummary held = candidates.get(random.nextInt(candidates.size()));
      if (!sharedMemberIds.contains(held.memberId())
          || random.nextDouble() < settings.sharedMemberWeight()) {
        long offsetSeconds = SHIFT_LENGTH.toSeconds() * actions.size() / actionCount;
        actions.add(generateAction(held, shiftStart.plusSeconds(offsetSeconds)));
      }
    }
    return actions;
  }

  private Action generateAction(PackageSummary held, Instant occurredAt) {
    Trace.Version recommendation = held.versions().get(random.nextInt(held.versions().size()));
    double draw = random.nextDouble();
    String kind =
        draw < ACCEPT_SHARE ? "accept" : draw < ACCEPT_SHARE + DISMISS_SHARE ? "dismiss" : "defer";
    String packageId = held.packageId();
    int version = recommendation.version();
    if (random.nextDouble() < invalidActionShare) {
      switch (random.nextInt(3)) {
        case 0 -> packageId = "never-issued";
        case 1 -> version += 1000;
        default -> kind = "unsupported";
      }
    }
    return new Action(
        ++lastSequence,
        held.memberId(),
        packageId,
        recommendation.recommendationId(),
        version,
        kind,
        occurredAt,
        kind.equals("dismiss") ? "Discussed with the prescriber" : null,
        random.nextDouble() < settings.noteShare() ? generateNote() : null,
        null);
  }

  private String generateNote() {
    var note = new StringBuilder().append(random.nextInt(1000));
    for (int length = random.nextInt(MIN_NOTE_LENGTH, MAX_NOTE_LENGTH); note.length() < length; ) {
      note.append(' ').append(NOTE_WORDS.get(random.nextInt(NOTE_WORDS.size())));
    }
    return note.toString();
  }
}
