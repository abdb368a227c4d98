package com.cireda.ledger.simulator.events;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.simulator.measure.Phase;
import com.cireda.ledger.simulator.population.Population;
import com.cireda.ledger.simulator.tablets.Roster;
import java.util.List;
import java.util.random.RandomGenerator;

/** Reads members during a run. The checker verifies each answer and later repeats it as-of. */
public final class MemberReader {
  private static final double HOT_MEMBER_SHARE = 0.05;

  private final EventContext context;
  private final RandomGenerator random;

  public MemberReader(EventContext context, Phase phase) {
    this.context = context;
    random = context.plan().createRandom("reads", phase.index());
  }

  /** Reads one visited member. */
  public void readRandomMember() {
    int visitedCount = context.plan().population().size().visitedMemberCount();
    int bound =
        random.nextDouble() < HOT_MEMBER_SHARE
            ? Math.min(Roster.HOT_MEMBER_COUNT, visitedCount)
            : visitedCount;
    readMember(context.admin(), Population.formatMemberId(random.nextInt(bound)));
  }

  static void readMember(AdminClient admin, String memberId) {
    for (String resource : List.of("facts?history=true", "facts", "recommendations", "actions")) {
      admin.get("/v1/members/" + memberId + "/" + resource);
    }
  }
}
