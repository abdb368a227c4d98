package com.cireda.ledger.records;

/**
 * Decides what a row does to another row that may describe the same thing. A row withdraws another
 * only if the input determines that. Otherwise both stay effective, and are disputed if they may be
 * one record.
 */
public final class WithdrawalPolicy {
  /** How the patient ids of the two rows are related. */
  public enum Patient {
    SAME_ID,
    /** The source has merged the ids. */
    MERGED_ID,
    /** The ids have one member, but the source keeps them apart. */
    LINKED_ID,
    OTHER_MEMBER
  }

  /** Whether the rows' issuer and record key identify one record. */
  public enum Key {
    SAME,
    /** The numbers are equal, but the source is known to use this one for several records. */
    UNCERTAIN
  }

  /** What the row says about itself. */
  public enum Mark {
    ORIGINAL,
    /** A change or withdrawal of an earlier version. */
    CHANGE,
    /** A change that may name another patient than the earlier version. */
    PATIENT_CORRECTION
  }

  /** How the row's content compares with the other row's. */
  public enum Content {
    MATCHING,
    /** The row is a withdrawal that has only a key. */
    UNSTATED,
    DIFFERENT
  }

  /** The row's position in its source's order, relative to the other row. */
  public enum Order {
    LATER,
    UNKNOWN,
    EARLIER
  }

  /** What happens to the other row. */
  public enum Decision {
    WITHDRAW,
    DISPUTE,
    KEEP
  }

  /** What the input says about a row and another one. */
  public record Evidence(Patient patient, Key key, Mark mark, Content content, Order order) {}

  private WithdrawalPolicy() {}

  public static Decision decide(Evidence evidence) {
    if (evidence.order() == Order.EARLIER) {
      return Decision.KEEP;
    }
    if (isSameRecord(evidence)) {
      return evidence.order() == Order.LATER ? Decision.WITHDRAW : Decision.DISPUTE;
    }
    return mayBeSameRecord(evidence) ? Decision.DISPUTE : Decision.KEEP;
  }

  private static boolean isSameRecord(Evidence evidence) {
    boolean isCompatible = evidence.content() != Content.DIFFERENT;
    return evidence.key() == Key.SAME
        && switch (evidence.patient()) {
          case SAME_ID -> true;
          case MERGED_ID -> isCompatible && evidence.mark() != Mark.ORIGINAL;
          case LINKED_ID, OTHER_MEMBER ->
              isCompatible && evidence.mark() == Mark.PATIENT_CORRECTION;
        };
  }

  private static boolean mayBeSameRecord(Evidence evidence) {
    return switch (evidence.patient()) {
      case SAME_ID -> true;
      case MERGED_ID, LINKED_ID ->
          evidence.mark() != Mark.ORIGINAL
              && (evidence.key() == Key.SAME || evidence.content() != Content.DIFFERENT);
      case OTHER_MEMBER ->
          evidence.mark() != Mark.ORIGINAL && evidence.content() == Content.MATCHING;
    };
  }
}
