package com.cireda.ledger.engine;

/**
 * The behaviours that an engine version introduced. A log entry is decided, and an as-of answer is
 * derived, with the features of the engine version at its system time, so that neither changes when
 * the software does. A released constant keeps its version for good.
 */
public enum EngineFeature {
  // Release 0.2.0

  /** Rows come from release 0.2.0 or later. Migrations use its start time. */
  RELEASE_0_2_WRITES(2),
  /** Replaced versions of catalog rows move to history tables. */
  ARCHIVED_CATALOG_HISTORY(2),
  /** The catalog records when the engine version rose. */
  RECORDED_ENGINE_VERSIONS(2),
  /**
   * Evaluations store the value sets and records that they read, and batches those that they write.
   */
  READ_SETS(2),
  /** The search for undermined actions reads a limited number of bytes. */
  BOUNDED_ACTION_SCANS(2),
  /** Charts have segments and limits, instead of one row. */
  SEGMENTED_CHARTS(2),
  /** A member's state has the time at which an action was last undermined. */
  UNDERMINED_TIME(2),
  /** A warning that stands while a source is behind follows corrections of its evidence. */
  REVISED_STANDING_EVIDENCE(2),
  /** A version stores a limited number of evidence items. */
  LIMITED_EVIDENCE(2),
  /** A correction that changes a cited value undermines the actions on it. */
  EQUIVALENT_CORRECTIONS(2),
  /** Packages and actions name their clinician. */
  RECORDED_CLINICIANS(2),
  // Release 0.3.0

  /** Rows come from release 0.3.0 or later. Migrations use its start time. */
  RELEASE_0_3_WRITES(3),
  /** A rise of the engine version activates the current rules again. */
  REACTIVATION_ON_UPGRADE(3),
  /** The catalog records which patient ids a merge joined. */
  INDEXED_MERGES(3),
  /** The progress of the review index is versioned by system time. */
  TIMED_REVIEW_PROGRESS(3),
  /** A source's earlier descriptions of a patient are kept. */
  VERSIONED_PATIENTS(3),
  /** A restore holds each source's watermark until its lost rows are resent. */
  RESTORE_HOLDS(3),
  /**
   * A change of a source's time zone is recorded for the rows that were read in the earlier one.
   */
  TIME_ZONE_CHANGE_ITEMS(3),
  /** Scans of actions use copies without their long texts. */
  ABRIDGED_ACTIONS(3),
  /** An undermined action has at most one open review under a member. */
  INDEXED_ACTION_REVIEWS(3),
  /** A bounded selection of actions prefers one per device and version. */
  ACTIONS_SELECTED_BY_DEVICE(3),
  /** An explanation compares only the facts that its rule reads. */
  EVIDENCE_COMPARED_BY_RULE(3),
  /** Evaluations follow the variants of cited records that no value set selects. */
  UNREAD_EVIDENCE(3),
  /** The survivor of a merge inherits all of the other member's applied actions. */
  INHERITED_ACTIONS(3),
  /** An evaluation knows that a chart past its limits is incomplete. */
  TRUNCATED_CHARTS(3),
  /** A standing warning gains and loses evidence by its rule's clauses. */
  UPDATED_STANDING_EVIDENCE(3),
  /** Evidence in another order is no material change. */
  UNORDERED_EVIDENCE(3),
  /** Facts that a full chart refused are stored once, and move with their identifier. */
  RESTORED_REFUSED_FACTS(3),
  /** A code that cannot be classified is unknown to the rules that it could change. */
  UNKNOWN_CODES(3),
  /** The findings of several readings of uncertain facts are combined. */
  COMBINED_READINGS(3),
  /** Stops and negations of a medication count if their time is inexact. */
  UNCERTAIN_STOPS(3),
  /** A drug's form decides whether a value set selects it. */
  TOPICAL_FORMS(3),
  /** A differential diagnosis does not affirm its condition. */
  DIFFERENTIAL_DIAGNOSES(3),
  /** Facts with only a date can precede or follow the others of that day. */
  DATE_ONLY_ORDER(3),
  /** A result is usable only if its value is possible for its test. */
  PLAUSIBLE_RESULTS(3),
  /** The refusal of a request with an idempotency key is logged. */
  RECORDED_REFUSALS(3),
  /** A split returns demographics and deaths to the person that they describe. */
  SPLIT_DEMOGRAPHICS(3),
  /** A recall is confirmed only by a sync that was sent after its receipt. */
  CONFIRMED_RECALLS(3),
  /** An audit record of several members is stored once, in the partition of the empty id. */
  SHARED_AUDIT_RECORDS(3),
  /** Revisions are compared by their normalized content. */
  NORMALIZED_VARIANTS(3),
  // Release 0.4.0

  /** Rows come from release 0.4.0 or later. Migrations use its start time. */
  RELEASE_0_4_WRITES(4),
  /** The catalog indexes members and unlinked patients for the matcher. */
  PATIENT_MATCHING(4),
  /** The catalog indexes open disputes by record. */
  DISPUTE_INDEX(4),
  /** A quarantine item of an unlinked patient opens when that patient is linked. */
  LATENT_ITEMS(4),
  /** A block with one fact carries the hash of its record id. */
  SOLE_RECORD_HASH(4),
  /** A search for undermined actions that reaches its limit opens a review. */
  INCOMPLETE_SCAN_REVIEWS(4),
  /** A failure of apply is attributed to one member, which can be suspended. */
  MEMBER_SUSPENSION(4),
  /** Partitions count the rows that full charts refuse, by source. */
  REFUSAL_COUNTS(4),
  /** The search for inherited actions passes every version. */
  SCANNED_INHERITANCE(4),
  /** Lists of one member, actor or state are read through secondary indexes. */
  LIST_INDEXES(4),
  /** A rule's finding keeps the evidence of the standing version where that is equivalent. */
  STABLE_FINDINGS(4),
  /** Entries index the rows that give events. */
  EVENT_FEED(4),
  /** Small conflicts are stored in the flat form of their sync. */
  FLAT_CONFLICTS(4),
  /** The displays of further codings take part in classification. */
  DISPLAY_CLASSIFICATION(4),
  /** Rules are evaluated for each reading of a disputed record. */
  DISPUTED_READINGS(4),
  /** Rules are evaluated over the range of each partial date. */
  PARTIAL_DATE_SEARCH(4),
  /** An order with an uncertain gap in its course is unknown. */
  UNCONFIRMED_ORDERS(4),
  /** Qualifiers decide which encounter ended last. */
  ENCOUNTER_QUALIFIERS(4),
  /** An action whose clinician is uncertain names none. */
  UNKNOWN_AUTHORS(4),
  /** The severity of a version that a restore lost is unknown. */
  UNKNOWN_SEVERITY(4),
  /** Facts are shown with the terminology's names of their codes. */
  CODE_NAMES(4),
  /** A split restores the records and disputes the findings of the merged period. */
  SPLIT_RESTORATION(4),
  /** The record directory keeps events as sent, and stores short entries. */
  ROW_LOGS(4),
  /** Old readings are archived when a chart grows large. */
  CHART_ROLLOVER(4),
  // Release 0.5.0

  /** Rows come from release 0.5.0 or later. Migrations use its start time. */
  RELEASE_0_5_WRITES(5),
  /** The matcher checks existing links and probable patients again after a change. */
  CHECKED_LINKS(5),
  /** A restore's quarantine item names the sessions that were listening. */
  LISTENER_RESTORE_ITEMS(5),
  /** An import that times out has a quarantine item of its own kind. */
  IMPORT_SESSIONS(5),
  /** A member that a restore lost does not stay pending. */
  LOST_MEMBER_RECOMPUTATION(5),
  /** The actions of a suspended member are not searched, which opens a review. */
  SUSPENDED_MEMBER_REVIEWS(5),
  /** An open critical recommendation keeps its waiting time across versions and members. */
  CONTINUED_WAITS(5),
  /** A finding records the source of the local code that it repeats. */
  FINDING_CODE_SOURCES(5),
  /** A finding that awaits review flags each member that it may belong to. */
  REFERRED_FINDINGS(5),
  /** Each action of a sync gets the verdict that it would get in a request of its own. */
  STEPWISE_FINDINGS(5),
  /** A correction does not read the actions that its predecessors undermined. */
  REPEATED_CORRECTIONS(5),
  /** Only the same clinician can follow up a device's decision. */
  CONTINUATION_BY_CLINICIAN(5),
  /** A clinician's stop ends that clinician's earlier statements. */
  AUTHOR_STOPS(5),
  /** Classification uses the target of a code map. */
  TRANSLATED_CODES(5),
  /** A standing warning notices support that is reclassified or unknown. */
  ESTABLISHED_SUPPORT(5),
  /** The coverage of fills with partial dates is bounded by bisection. */
  COVERAGE_BISECTION(5),
  /** A fill that was stopped ends its supply. */
  STOPPED_FILLS(5),
  /** Facts with one local code are compared by their displays too. */
  SHARED_CODE_DISPLAYS(5),
  /** An action on a package that a restore lost stores its author. */
  RECORDED_AUTHORS(5),
  /** Advice, previews, traces and events account for members that were merged away. */
  MERGED_MEMBER_ADVICE(5),
  /** A sync's record has a digest of its actions. */
  ACTIONS_DIGEST(5),
  /** Deaths follow from the statements of sources and stewards, in any order of links. */
  DEATH_STATEMENTS(5),
  /** Members are stored and searched with normalized names. */
  PLAIN_NAMES(5),
  /** A source's merge records the patient id that it retired. */
  RETIRED_PATIENT_IDS(5),
  /** Pages of candidates and events have lower limits on what they read. */
  SMALLER_PAGES(5),
  /** An undermined acceptance cancels its outbound task. */
  CANCELLED_TASKS(5),
  /** The decision report states when counting began, and names the reasons of cards. */
  DECISION_REPORT_DETAILS(5),
  /** The event feed reports restores, and webhooks pause until they are confirmed. */
  RESTORE_CONFIRMATION(5),
  /** A member's export lists past visits. */
  EXPORTED_PAST_VISITS(5),
  /** A package is shown as renewed only at the times at which its content was equal. */
  VERIFIED_PACKAGE_HISTORY(5),
  /** A member's view of a shared audit record has only that member's details. */
  MEMBER_AUDIT_DETAILS(5),
  /** A chart's items are grouped by their classified codes, and placed by partial dates. */
  CODED_CHART_LAYOUT(5),
  /** A retraction by prefix is archived with the reading that it names. */
  ARCHIVED_PREFIX_RETRACTIONS(5),
  /** A finding's start is corrected for a tablet's wrong clock. */
  FINDING_CLOCK_CORRECTION(5),
  /** Variants that differ only in optional details are one reading. */
  DETAIL_VARIANTS(5),
  /** A withdrawal also applies to a reading under its former digest. */
  FORMER_READINGS(5),
  // Release 0.6.0

  /** Rows come from release 0.6.0 or later. Migrations use its start time. */
  RELEASE_0_6_WRITES(6),
  /** An evaluation stores what each rule read, and the next one runs only the affected rules. */
  RULE_DEPENDENCIES(6),
  /** A finding is appended without a read, and causes an evaluation only if a rule reads it. */
  BLIND_FINDINGS(6),
  /** A partition renews a package only if no fact, deadline or deferral has changed it. */
  RENEWAL_WITHOUT_CHART(6),
  /** A fact past the horizon of its value sets affects no evaluation, not even its due time. */
  FACT_HORIZONS(6),
  /** A redelivery, which a compaction may drop, does not count as a revision of its record. */
  IGNORED_REDELIVERIES(6),
  /** A chart keeps the order of a resource's components, and lists no procedure as a condition. */
  RESOURCE_PARTS(6),
  /** The catalog records when a notice was read, and a device's contents include its notices. */
  NOTICE_READ_TIMES(6),
  /** A dispute of a death says so, and a comparison of members shows a steward's distinction. */
  STEWARD_WARNINGS(6),
  /** A split's new target is described as the source of its identifiers states. */
  SOURCE_DESCRIBED_TARGETS(6),
  /** An action on a lost package stores the author that its sync states, or that it is unproven. */
  STATED_AUTHORS(6),
  /** A fill without a supply may last as long as the longest usual one. */
  UNKNOWN_SUPPLIES(6),
  /** The diagnosis of an encounter counts from its start, like that of a claim. */
  ENCOUNTER_DIAGNOSES(6),
  /** An affirmation that a rule cites as contradicting evidence can reverse a cited stop. */
  REVERSED_STOPS(6),
  /** A chart shows a negation beside a statement that was known then, but starts later. */
  NEGATED_FUTURE_STATEMENTS(6),
  /** More pairs are probable matches, and a member has a count of its possible ones. */
  MATCH_POLICY_2(6),
  /** In a decision that engine version 4 continued, an affirmation answers only its author. */
  UNANSWERED_EARLIER_CONTRADICTIONS(6),
  ;

  /** The engine version of release 0.1.0, which has none of the features. */
  public static final int FIRST_VERSION = 1;

  /** The engine version that this build names in its entries. */
  public static final int LATEST_VERSION = 6;

  private final int version;

  EngineFeature(int version) {
    this.version = version;
  }

  /** Returns the first engine version with this feature. */
  public int getVersion() {
    return version;
  }

  public boolean isEnabledIn(int engineVersion) {
    return engineVersion >= version;
  }
}
