/** The commands that import a source's data: import, mllp and quarantine. */
@NullMarked
package com.cireda.ledger.cli.feed;

import org.jspecify.annotations.NullMarked;
