package com.cireda.ledger.server.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.server.runtime.NodeRuntime;
import com.google.common.reflect.Reflection;
import org.junit.jupiter.api.Test;

class OperationsRoutesTest {
  @Test
  void nodeChangesAndBackupsNeedOnlyANodeThatAcceptsOperations() {
    NodeRuntime startingNode =
        Reflection.newProxy(
            NodeRuntime.class,
            (_, method, _) -> method.getName().equals("acceptsOperations") ? false : null);

    assertThat(new OperationsRoutes(startingNode).getRoutes())
        .filteredOn(route -> route.path().matches("/v1/admin/(nodes|backups)/.*"))
        .hasSize(5)
        .allSatisfy(route -> {
          assertThat(route.needsReadyNode()).isFalse();
          assertThatThrownBy(() -> route.handler().handle(null)).hasMessageContaining("notReady");
        });
  }
}
