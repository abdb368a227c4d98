package com.cireda.ledger.service.findings;

import com.cireda.ledger.engine.catalog.DeviceAuthors;
import com.cireda.ledger.engine.event.FlatAction;
import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.engine.timeline.FindingRetraction;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.view.HeldPackage;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Refers a sync's retractions to the members under which a reviewer has filed their findings. A
 * filing changes no identity version, so the cited member's partition cannot detect it.
 */
public final class MovedFindings {
  private final Snapshot snapshot;
  private final ListMultimap<HeldPackage, FindingRetraction> retractionsByPackage =
      LinkedListMultimap.create();

  /** Reads no partition. */
  public MovedFindings(Snapshot snapshot, String deviceId, List<FlatAction> actions) {
    this.snapshot = snapshot;
    for (FlatAction flat : actions) {
      Action original = flat.original();
      if (original.getKind() == Action.Kind.RETRACT
          && original.getInvalidCause().isEmpty()
          && mayHaveMovedFindings(flat.memberId())) {
        Action action = flat.toMessage();
        String author =
            DeviceAuthors.of(snapshot.catalog(), deviceId, snapshot.asOf())
                .findAuthor(action, PackageIds.parseSystemTime(flat.packageId()), snapshot.asOf());
        retractionsByPackage.put(
            new HeldPackage(flat.memberId(), flat.packageId()),
            new FindingRetraction(action, deviceId, author));
      }
    }
  }

  public boolean needsCharts() {
    return !retractionsByPackage.isEmpty();
  }

  /**
   * Returns {@code referrals} with each such retraction under its finding's holder, and under the
   * cited member, whose partition then makes it a conflict. Each list is in sequence order.
   */
  public ListMultimap<String, Action> addReferrals(
      ListMultimap<String, Action> referrals, Proposal proposal) {
    ListMultimap<String, Action> extended = ArrayListMultimap.create(referrals);
    var charts = FindingCharts.createReader(snapshot, proposal);
    for (HeldPackage cited : retractionsByPackage.keySet()) {
      List<FindingRetraction> retractions = retractionsByPackage.get(cited);
      Set<String> holderIds =
          FactHolders.listSurvivors(
              snapshot,
              cited.memberId(),
              PackageIds.parseSystemTime(cited.packageId()),
              snapshot.asOf());
      Map<Fact, String> holdersByFinding =
          charts.findMoved(
              holderIds,
              finding -> retractions.stream().anyMatch(item -> item.fitsFinding(finding)));
      Set<String> effectiveIds =
          charts.listEffective().stream().map(Fact::getRecordId).collect(Collectors.toSet());
      holdersByFinding.keySet().removeIf(finding -> !effectiveIds.contains(finding.getRecordId()));
      for (FindingRetraction retraction : retractions) {
        List<Fact> moved = retraction.listCarriers(List.copyOf(holdersByFinding.keySet()));
        for (Fact finding : moved) {
          Action.Builder named = retraction.action().toBuilder();
          named.getObservationBuilder().setRecordId(finding.getRecordId());
          extended.put(Objects.requireNonNull(holdersByFinding.get(finding)), named.build());
        }
        if (!moved.isEmpty() && holderIds.contains(cited.memberId())) {
          extended.put(cited.memberId(), retraction.action());
        }
      }
    }
    extended
        .keySet()
        .forEach(id -> extended.get(id).sort(Comparator.comparingLong(Action::getSequence)));
    return extended;
  }

  /** Only a merge, a split or a restore lets a reviewer select another member. */
  private boolean mayHaveMovedFindings(String memberId) {
    Member member = snapshot.findMember(memberId);
    return member != null
        && (member.getIdentityVersion() > 1
            || snapshot.catalog().getLostIntervals().findLastInterval(snapshot.asOf()).isPresent());
  }
}
