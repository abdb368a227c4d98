/** The steps that run once after an upgrade. The other services do not depend on them. */
@NullMarked
package com.cireda.ledger.service.migration;

import org.jspecify.annotations.NullMarked;
