package com.cireda.ledger.simulator.checker;

import com.cireda.ledger.simulator.checker.model.Catalog;
import com.cireda.ledger.simulator.checker.model.FactTimeline;
import com.cireda.ledger.simulator.checker.model.IdentityChange;
import com.cireda.ledger.simulator.checker.model.MemberState;
import com.cireda.ledger.simulator.checker.model.Members;
import com.cireda.ledger.simulator.checker.wire.Json;
import com.cireda.ledger.simulator.checker.wire.MemberView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks everything that the history shows of one group of members. */
record GroupCheck(Catalog catalog, Map<String, DeviceSyncs> syncsByDevice, Findings findings) {
  void checkGroup(String groupId, List<GroupEvents> events, List<Read> reads) {
    Members members = catalog.members();
    List<SentAction> groupActions =
        events.stream().flatMap(part -> part.actions().stream()).toList();
    List<ShownState> groupPackages =
        events.stream().flatMap(part -> part.packages().stream()).toList();
    if (members.getGroup(groupId).size() > 1
        && groupActions.stream().anyMatch(sent -> sent.action().isFinding())) {
      // The model does not follow findings through merges and splits.
      findings.addCount("undecided", groupActions.size() + groupPackages.size() + reads.size());
      return;
    }
    var memberFindings =
        new MemberFindings(groupId, groupActions, groupPackages, catalog.schedule());
    var facts =
        new FactTimeline(
            catalog,
            members.getGroup(groupId),
            Stream.concat(
                    events.stream().flatMap(part -> part.rows().stream()),
                    memberFindings.getRows().stream())
                .toList());
    Map<String, MemberReplay> replays = new HashMap<>();
    for (String memberId : members.getGroup(groupId)) {
      List<SentAction> actions =
          groupActions.stream().filter(sent -> memberId.equals(sent.action().memberId())).toList();
      List<ShownState> shownStates = new ArrayList<>(groupPackages);
      shownStates.removeIf(shown -> !shown.memberId().equals(memberId));
      for (Read read : reads) {
        if (!read.getRoute().template().equals(Read.TRACE)
            && read.getRoute().id().equals(memberId)) {
          members
              .findState(memberId, read.getTime())
              .filter(_ -> read.getTime() < memberFindings.getUndecidedTime())
              .ifPresentOrElse(
                  member -> checkRead(read, member, facts, groupActions, shownStates),
                  findings::countUndecided);
        }
      }
      NavigableMap<Long, MemberState> timeline = members.getTimeline(memberId);
      if (timeline.isEmpty()) {
        checkUnknownMember(actions);
      } else if (!actions.isEmpty() || !shownStates.isEmpty() || timeline.size() > 1) {
        var replay =
            new MemberReplay(
                memberId,
                new MemberModel(timeline, catalog, facts),
                memberFindings,
                members,
                findings);
        replay.replayMember(
            actions.stream().filter(sent -> sent.action().isWellFormed()).toList(), shownStates);
        replays.put(memberId, replay);
      }
    }
    for (Read read : reads) {
      IdentityChange change = members.getChanges().get(read.getRoute().id());
      if (change != null && read.getRoute().template().equals(Read.TRACE)) {
        new TraceCheck(read, change, catalog, syncsByDevice, findings)
            .checkTrace(
                facts,
                replays,
                groupPackages.stream().filter(ShownState::isPackage).toList(),
                groupActions);
      }
    }
  }

  private void checkRead(
      Read read,
      MemberState member,
      FactTimeline facts,
      List<SentAction> groupActions,
      List<ShownState> shownStates) {
    switch (read.getRoute().template()) {
      case Read.FACTS -> new ReadCheck(catalog, findings).checkFacts(read, member, facts);
      case Read.ACTIONS ->
          new ReadCheck(catalog, findings)
              .checkActions(
                  read,
                  groupActions.stream()
                      .filter(sent -> isInMergeTree(sent.action().memberId(), read))
                      .toList());
      default -> {
        MemberView view = Json.convert(read.loadAnswer(), MemberView.class);
        ShownState shown =
            ShownState.ofRead(view, read.getRoute().id(), read.getTime(), catalog.sources());
        FreshnessCheck.of(shown, member, catalog, findings).checkView(view);
        shownStates.add(shown);
      }
    }
  }

  /** Returns whether {@code memberId} is, or is merged into, the member of {@code read}. */
  private boolean isInMergeTree(@Nullable String memberId, Read read) {
    return memberId != null
        && (memberId.equals(read.getRoute().id())
            || catalog
                .members()
                .findState(memberId, read.getTime())
                .filter(state -> isInMergeTree(state.mergedInto(), read))
                .isPresent());
  }

  private void checkUnknownMember(List<SentAction> actions) {
    for (SentAction sent : actions) {
      if (sent.verdict() != null && sent.action().isWellFormed()) {
        findings.addCount("verdicts", 1);
        findings.expectEqual(
            Violation.Kind.WRONG_VERDICT,
            sent::toString,
            sent.verdict(),
            "rejected/unknownPackage");
      }
    }
  }
}
