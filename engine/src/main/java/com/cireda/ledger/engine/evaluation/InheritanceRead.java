package com.cireda.ledger.engine.evaluation;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.reviews.ActionFilter;
import com.cireda.ledger.engine.reviews.AppliedActions;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.Read;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.InheritedActions;
import com.cireda.ledger.model.MemberUpdate;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * Selects, on a replica of the giving holder, the actions that {@code memberId} inherits with an
 * import. The answer is one row of {@code InheritedActions}.
 *
 * @param systemTime of the importing entry, before which the holder's history is immutable
 */
public record InheritanceRead(
    int partition, MemberUpdate.Import source, String memberId, long systemTime, int engineVersion)
    implements Read {
  @Override
  public boolean hasMemoryPermit() {
    return true;
  }

  @Override
  public List<Row> execute(KeyValueReader reader) {
    var identifiers = new HashSet<>(source.getIdentifiersList());
    // The survivor may hold, or later get, cited facts that an earlier split moved away.
    boolean inheritsAll =
        source.getMerge() && EngineFeature.INHERITED_ACTIONS.isEnabledIn(engineVersion);
    Predicate<List<Fact>> isInherited =
        facts -> inheritsAll || facts.stream().anyMatch(fact -> Timeline.isFrom(fact, identifiers));
    var actions = new AppliedActions(engineVersion);
    // A split sends the holder's own actions to review at once, so only a merge passes them on.
    if (source.getMerge()) {
      actions.addOwn(
          reader,
          source.getHolder(),
          systemTime,
          EngineFeature.SCANNED_INHERITANCE.isEnabledIn(engineVersion)
              ? ActionFilter.ALL
              : ActionFilter.of(version -> isInherited.test(version.getSupportingList())));
    }
    actions.addInherited(
        reader,
        source.getHolder(),
        systemTime,
        action ->
            !action.getAction().getAction().getMemberId().equals(memberId)
                && isInherited.test(action.getSupportingList()));
    return List.of(
        new Row(
            Keys.FIRST,
            InheritedActions.newBuilder()
                .addAllActions(actions.toList())
                .setIncomplete(actions.isIncomplete())
                .addAllWaitingVersions(
                    !EngineFeature.CONTINUED_WAITS.isEnabledIn(engineVersion)
                        ? List.of()
                        : InheritedWaits.listWaitingVersions(
                            reader, source.getHolder(), systemTime, isInherited))
                .build()
                .toByteArray()));
  }
}
