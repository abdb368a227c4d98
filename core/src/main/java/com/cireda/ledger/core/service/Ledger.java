package com.cireda.ledger.core.service;

/**
 * The services of one gateway. They block, are thread-safe, and refuse with {@link
 * LedgerException}. The caller checks syntax and roles; they check against the ledger's state.
 */
public final class Ledger {
  private final SyncService sync;
  private final IngestionService ingestion;
  private final SetupService setup;
  private final AccessService access;
  private final IdentityService identity;
  private final ReadService reads;
  private final ExplanationService explanations;
  private final ReviewService reviews;
  private final RuleService rules;

  public Ledger(Cluster cluster) {
    var transactions = new Transactions(cluster);
    sync = new SyncService(transactions);
    ingestion = new IngestionService(cluster, transactions);
    setup = new SetupService(transactions);
    access = new AccessService(transactions);
    identity = new IdentityService(transactions);
    reads = new ReadService(transactions);
    explanations = new ExplanationService(transactions);
    reviews = new ReviewService(transactions);
    rules = new RuleService(transactions);
  }

  public SyncService getSync() {
    return sync;
  }

  public IngestionService getIngestion() {
    return ingestion;
  }

  public SetupService getSetup() {
    return setup;
  }

  public AccessService getAccess() {
    return access;
  }

  public IdentityService getIdentity() {
    return identity;
  }

  public ReadService getReads() {
    return reads;
  }

  public ExplanationService getExplanations() {
    return explanations;
  }

  public ReviewService getReviews() {
    return reviews;
  }

  public RuleService getRules() {
    return rules;
  }
}
