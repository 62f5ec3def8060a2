package io.causalkv.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import java.util.EnumSet;
import org.junit.jupiter.api.Test;

class ExitStatusTest {
    @Test
    void reportsBadInputOnlyForCodesThatRejectInput() {
        var failureCodes =
                EnumSet.of(ErrorCode.DATA_LOST, ErrorCode.CLOSED, ErrorCode.UNAUTHENTICATED, ErrorCode.FORBIDDEN);
        for (ErrorCode code : ErrorCode.values()) {
            assertThat(ExitStatus.convertErrorCode(code))
                    .as(code.name())
                    .isEqualTo(code.isRetryable() || failureCodes.contains(code) ? 1 : 2);
        }
    }
}
