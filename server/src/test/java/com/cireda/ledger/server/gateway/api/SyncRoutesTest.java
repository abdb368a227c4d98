package com.cireda.ledger.server.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.gateway.admission.Priority;
import com.cireda.ledger.server.gateway.http.Route;
import org.junit.jupiter.api.Test;

class SyncRoutesTest {
  /** A tablet accepts no package without the keys, so reads must not delay their download. */
  @Test
  void everyRouteOfATabletHasThePriorityOfASync() {
    assertThat(new SyncRoutes(null, null, null, null).getRoutes())
        .map(Route::priority)
        .containsOnly(Priority.SYNC);
  }
}
