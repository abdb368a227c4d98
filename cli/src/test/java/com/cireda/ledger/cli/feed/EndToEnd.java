package com.cireda.ledger.cli.feed;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;

/** Gives a {@link FeedFixture} three node processes instead of one node in the test's JVM. */
@Target({ElementType.TYPE, ElementType.METHOD})
@Retention(RetentionPolicy.RUNTIME)
@Tag(EndToEnd.TAG)
@interface EndToEnd {
  String TAG = "end-to-end";
}
