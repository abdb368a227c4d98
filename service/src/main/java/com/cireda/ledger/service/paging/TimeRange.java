package com.cireda.ledger.service.paging;

/** Selects the items of a list from one system time to another, both inclusive, and their order. */
public record TimeRange(long since, long until, boolean isNewestFirst) {
  public static final TimeRange ALL = new TimeRange(0, Long.MAX_VALUE, false);
}
