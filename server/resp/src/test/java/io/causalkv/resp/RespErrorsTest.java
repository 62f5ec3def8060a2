package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RespErrorsTest {
    @ParameterizedTest
    @EnumSource
    void saysWhetherAWriteIsIndeterminate(ErrorCode code) {
        assertThat(RespErrors.createError(code, "cause", true).text())
                .matches("[A-Z_]+ \\((retryable|permanent), indeterminate\\) cause");
        assertThat(RespErrors.createError(code, "cause", false).text()).doesNotContain("indeterminate");
    }
}
