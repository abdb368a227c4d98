package com.cireda.ledger.engine.storage;

/** A key space of a store. The ids are part of the storage format. */
public enum Table {
  /** Holder to the {@code Chart}, of any size, that entries of engine version 1 appended to. */
  LEGACY_CHARTS(1),
  /** Source and record id to {@code RecordHolders}. Read by point lookup, mostly of absent keys. */
  RECORDS(2),
  /** Member and system time to {@code MemberEvent}. */
  EVENTS(3),
  /** Member and system time to an {@code AbridgedEvent}, for the events that are mostly text. */
  ABRIDGED_EVENTS(30),
  /** The rows that {@code ActionSummaries} encodes. */
  ACTION_SUMMARIES(66),
  /** Member, rule and version to {@code RecommendationVersion}. */
  VERSIONS(4),
  /** Member, rule and version to {@code Withdrawal}. */
  WITHDRAWALS(5),
  /** Member to its current {@code Member}. */
  PROFILES(6),
  /** Member to its latest {@code Evaluation}, scanned for due members. */
  EVALUATIONS(7),
  /** Members with facts that their last evaluation may not have seen. */
  PENDING(8),
  /** Device and system time to {@code DeviceSync}. */
  DEVICE_SYNCS(9),
  /** System time and member to {@code ReviewItems}. */
  REVIEWS(10),
  /** Review id to {@code ReviewResolution}. */
  REVIEW_RESOLUTIONS(11),
  /** System time to {@code AuditRecord}. */
  AUDIT(12),
  /** The keys that {@code ListIndex} encodes, with no value. */
  LIST_INDEXES(106),
  /** Holder and the system time of a rollover to the {@code ChartTail} that it had until then. */
  EARLIER_CHARTS(107),
  /** Partitions and catalog: source to its {@code RefusalCount}. */
  REFUSAL_COUNTS(108),
  /** A {@code FeedKey} to the {@code Decision} that an announced version already has, if any. */
  FEED(120),
  /** A list number and the {@code FeedKey} of a version that may stand, with no value. */
  WORKLIST(121),
  /** Subscription id to {@code Subscription}. */
  SUBSCRIPTIONS(122),
  /** System time to {@code DecisionCounts}. */
  DECISION_COUNTS(123),
  /** Device id to its {@code ProviderGrant}. */
  PROVIDER_GRANTS(124),
  /** Member id to a {@code ChartCheckpoint}. Only releases 0.4.0 and 0.5.0 read it. */
  CHART_CHECKPOINTS(125),
  /** Settings of a state machine. */
  SETTINGS(13),
  /** Member and system time to {@code InheritedActions}. */
  INHERITED_ACTIONS(14),
  /** Holder to {@code ChartTail}. Appended to, read by point lookup. */
  CHARTS(15),
  /** Holder and segment number to an immutable {@code Chart}. */
  CHART_SEGMENTS(16),
  /** Holder to a 32-bit hash of each fact in its segments. */
  CHART_FINGERPRINTS(17),
  /** Holders whose every append is checked against the chart limits. */
  NEARLY_FULL_CHARTS(18),
  /** Source, system time, holder and number to a {@code Fact} that exceeded a chart limit. */
  QUARANTINED_FACTS(19),
  /** Holder and the digest of an arrival in {@code QUARANTINED_FACTS} to an empty value. */
  QUARANTINED_FACT_DIGESTS(27),
  /**
   * Member, action and each system time at which it was undermined, to a {@code ReviewItem} with
   * the id and cause of its review.
   */
  ACTION_REVIEWS(24),
  /** The keys that {@code RepeatedCorrections} encodes, with no value. */
  CORRECTION_SERIES(67),
  /**
   * Member, series, action time, sequence and the system time at which the action's review named
   * the series, to the {@code ReviewItem} that each later correction repeats.
   */
  SERIES_ACTIONS(68),
  /** Source, system time and message id to {@code ArchivedMessage}. */
  ARCHIVED_MESSAGES(28),
  /** Source and id of each archived message, with no value. */
  ARCHIVED_MESSAGE_IDS(29),
  /** Source and record to its {@code Dependency}, with the digest of its content. */
  DEPENDENCIES_BY_RECORD(23),
  /** Source, target, version and record to {@code Dependency}. */
  DEPENDENCIES_BY_TARGET(58),
  /** Catalog: table, key and system time to the {@code History} that the key had until then. */
  ARCHIVED_HISTORIES(20),

  /** Catalog: a restored backup's system time to that at which its cluster started. */
  LOST_INTERVALS(59),
  /** Catalog: source and system time to {@code Source}. */
  SOURCES(32),
  /** Catalog: source ids, with no value. */
  SOURCE_IDS(33),
  /** Catalog: activation time to the rule bundle's text. */
  RULE_BUNDLES(34),
  /** Catalog: digest to a drug table or a code map. */
  CODE_TABLES(47),
  /** Catalog: activation time to {@code CodeTableSet}. */
  CODE_TABLE_SETS(48),
  /** Catalog: source and system time to {@code UnclassifiedCodes}. */
  UNCLASSIFIED_CODES(49),
  /** Catalog: member to a history of {@code Member}. */
  MEMBERS(35),
  /** Catalog: identifier to a history of its member id. */
  LINKS(36),
  /** Catalog: identifier to its latest {@code SourcePatient}. */
  SOURCE_PATIENTS(54),
  /** Catalog: identifier and {@code changed_at} to a replaced {@code SourcePatient}. */
  SOURCE_PATIENT_VERSIONS(63),
  /** Catalog: pair id to a history of {@code PatientPair}. */
  PATIENT_PAIRS(62),
  /**
   * Catalog: source, patient id and each id that the source has ever merged it with, to that id.
   */
  MERGED_PATIENT_IDS(61),
  /** Catalog: request id to a {@code PatientReply} that is not empty. */
  PATIENT_REPLIES(46),
  /** Catalog: strong identifier to a history of {@code StrongIdHolders}. */
  STRONG_IDS(55),
  /** Catalog: the rows of {@link #STRONG_IDS} that have named more than one holder. */
  SHARED_STRONG_IDS(56),
  /** Catalog: unlinked holder to the system time at which it was known to have facts. */
  UNLINKED_CHARTS(100),
  /** Catalog: holder that is unlinked now to the system time of its first observation. */
  UNLINKED_PATIENTS(70),
  /**
   * Catalog: source, system time and holder to the value that then left {@link #UNLINKED_PATIENTS}.
   */
  LINKED_PATIENTS(71),
  /**
   * Catalog: blocking key, system time and holder to its {@code Identifier}. Each blocking key also
   * has a row of its own, with no value.
   */
  MATCH_CANDIDATES(101),
  /**
   * Catalog: member and holder to the system time at which they were stated to be different people.
   */
  DISTINCT_PATIENTS(102),
  /** Catalog: a key of {@code MemberQuery} and a member, with no value. */
  MEMBER_INDEX(80),
  /** Catalog: unlinked identifier to its latest {@code PatientGrade}. */
  PATIENT_GRADES(81),
  /** Catalog: grade and identifier to the {@code PatientGrade} of each patient with a candidate. */
  GRADED_PATIENTS(82),
  /** Catalog: system time and key to the row that then left {@link #GRADED_PATIENTS}. */
  ENDED_GRADES(83),
  /** Catalog: source to its latest {@code MatchCounts}, and with a system time to those of then. */
  MATCH_COUNTS(84),
  /** Catalog: system time and number to an open {@code MatchTask}, after one row with a cursor. */
  MATCH_TASKS(85),
  /** Catalog: identifier to the {@code LinkRule} of its automatic link. */
  LINK_RULES(86),
  /** Catalog: index number to its latest {@code IndexBuild}. */
  INDEX_BUILDS(103),
  /** Catalog: each indexed key of {@link #REVIEWS} with open items to their count. */
  OPEN_REVIEW_ROWS(104),
  /** Catalog: system time to the key that then left {@link #OPEN_REVIEW_ROWS}. */
  CLOSED_REVIEW_ROWS(105),
  /** Catalog: visit id to a history of {@code Visit}. */
  VISITS(37),
  /** Catalog: clinician, start and visit id to a history of {@code Visit}. */
  CLINICIAN_VISITS(38),
  /** Catalog: member, start and visit id to a history of {@code Visit}. */
  MEMBER_VISITS(39),
  /** Catalog: kind and id to a history of {@code Credential}. */
  CREDENTIALS(40),
  /** Catalog: device and system time to {@code DeviceNotices}. */
  NOTICES(50),
  /** Catalog: device to the system time of its latest row in {@code NOTICES}. */
  NOTICE_TIMES(51),
  /** Catalog: clinician and system time to {@code DeviceNotices}. */
  CLINICIAN_NOTICES(90),
  /** Catalog: clinician to the system time of the latest row in {@code CLINICIAN_NOTICES}. */
  CLINICIAN_NOTICE_TIMES(91),
  /** Catalog: the fields of a {@code ReadNotice}, with no value. */
  READ_NOTICES(92),
  /** Catalog: clinician to the current {@code RecentAccesses}. */
  CLINICIAN_ACCESSES(93),
  /** Catalog: one row with the secret from which tablets' storage keys derive. */
  STORAGE_SECRET(94),
  /** Catalog: one row with the current {@code ArchiveProgress}. */
  ARCHIVE_PROGRESS(95),
  /** Catalog: system time to {@code ReviewProgress}. */
  REVIEW_PROGRESS(52),
  /** Catalog: an undermined action and the system time of each resolution, with no value. */
  ACTION_RESOLUTIONS(60),
  /** Catalog: device to its {@code RecentAccesses} before engine version 4. */
  RECENT_ACCESSES(53),
  /** Catalog: change id to a history of {@code IdentityChange}. */
  IDENTITY_CHANGES(41),
  /** Catalog: source and quarantine id to a history of {@code QuarantineItem}. */
  QUARANTINE(42),
  /** Catalog: identifier to a {@code SourceProgress} with the items that its link opens. */
  LATENT_ITEMS(65),
  /** Catalog: identifier and record id to the {@code QuarantineIds} that have disputed it. */
  DISPUTES(64),
  /** Catalog: system time and partition to the {@code Slice} of facts that the catalog routed. */
  ROUTED_FACTS(43),
  /** Catalog: request id to the system time at which the request was applied. */
  APPLIED_REQUESTS(44),
  /** Catalog: request id to its {@code Refusal}. */
  REFUSED_REQUESTS(57),
  /** Catalog: system time to the engine version that decides entries from then on. */
  ENGINE_VERSIONS(45);

  private final byte id;

  Table(int id) {
    this.id = (byte) id;
  }

  /** Returns the table's stored id. Zero is reserved for the store's own metadata. */
  public byte getId() {
    return id;
  }
}
