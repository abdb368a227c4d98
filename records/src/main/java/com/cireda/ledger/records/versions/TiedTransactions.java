package com.cireda.ledger.records.versions;

import com.cireda.ledger.model.TieLog;
import com.cireda.ledger.model.TieLog.Action;
import com.cireda.ledger.model.TieLog.Transaction;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Folds the bills, adjustments and reversals of one record that share one time. A delivery orders
 * its own transactions. Against earlier deliveries it may be new, cumulative, a resend or late, so
 * the fold keeps each final state that one of these explanations gives.
 */
public final class TiedTransactions {
  /** The content digest of a withdrawal. */
  public static final long WITHDRAWN = 0;

  /** What the transactions so far may have left. {@code action} is unspecified before the first. */
  private record State(Action action, long contentDigest) {
    static State of(Transaction transaction) {
      return new State(transaction.getAction(), transaction.getContentDigest());
    }

    boolean isBilled() {
      return action == Action.ORIGINAL || action == Action.ADJUSTMENT;
    }
  }

  /** The source's transactions, without those that a delivery only repeats. */
  private final List<State> history = new ArrayList<>();

  private Set<State> states = Set.of(new State(Action.ACTION_UNSPECIFIED, WITHDRAWN));
  private boolean wasBilled;

  private TiedTransactions(boolean wasBilled) {
    this.wasBilled = wasBilled;
  }

  /** Returns the content digest of each possible final state of {@code log}. */
  public static Set<Long> listOutcomes(TieLog log) {
    var fold = new TiedTransactions(log.getHasEarlierVersion());
    log.getTransactionsList().stream()
        .collect(
            Collectors.groupingBy(
                Transaction::getDeliveryHash, LinkedHashMap::new, Collectors.toList()))
        .values()
        .forEach(fold::addDelivery);
    return fold.states.stream()
        .map(State::contentDigest)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private void addDelivery(List<Transaction> transactions) {
    var delivery = new ArrayList<State>();
    transactions.stream()
        .sorted(Comparator.comparingLong(Transaction::getOffset))
        .map(State::of)
        .forEach(next -> {
          if (delivery.isEmpty() || !delivery.getLast().equals(next)) {
            delivery.add(next);
          }
        });
    int overlapCount = countOverlap(delivery);
    boolean isCumulative = overlapCount == history.size();
    boolean isRepeat = isSubsequence(delivery);
    // A record that is billed is not billed again.
    boolean mayBeNew =
        overlapCount > 0
            || delivery.getFirst().action() != Action.ORIGINAL
            || !states.stream().allMatch(State::isBilled);
    if (isRepeat && !mayBeNew) {
      return;
    }

    Set<State> before = states;
    if (isCumulative && !history.isEmpty()) {
      states = Set.of(new State(Action.ACTION_UNSPECIFIED, WITHDRAWN));
    }
    delivery.forEach(this::applyTransaction);
    if (!isCumulative && (isRepeat || !mayBeNew)) {
      states = Sets.union(before, states).immutableCopy();
    }
    history.addAll(delivery.subList(overlapCount, delivery.size()));
  }

  private void applyTransaction(State next) {
    var successors = new LinkedHashSet<State>();
    for (State state : states) {
      if (next.action() != Action.ORIGINAL || state.action() == Action.ACTION_UNSPECIFIED) {
        successors.add(next);
      } else if (state.action() == Action.CANCELLATION && wasBilled) {
        successors.add(next);
      } else if (state.action() == Action.ADJUSTMENT && !hasCancellation()) {
        successors.add(state); // The original that it adjusts arrives late.
      } else {
        // A late original, or a rebill whose reversal or first bill is missing.
        successors.add(state);
        successors.add(next);
      }
    }
    states = successors;
    wasBilled |= next.isBilled();
  }

  private boolean hasCancellation() {
    return history.stream().anyMatch(state -> state.action() == Action.CANCELLATION);
  }

  /** Returns the length of the longest start of {@code delivery} that ends the history. */
  private int countOverlap(List<State> delivery) {
    int count = Math.min(delivery.size(), history.size());
    while (!delivery
        .subList(0, count)
        .equals(history.subList(history.size() - count, history.size()))) {
      count--;
    }
    return count;
  }

  private boolean isSubsequence(List<State> delivery) {
    int index = 0;
    for (State state : history) {
      index += index < delivery.size() && delivery.get(index).equals(state) ? 1 : 0;
    }
    return index == delivery.size();
  }
}
