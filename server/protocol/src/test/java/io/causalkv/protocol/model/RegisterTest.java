package io.causalkv.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import java.util.List;
import org.junit.jupiter.api.Test;

class RegisterTest {
    private static final Ballot BALLOT = new Ballot(100, 1);
    private static final Ballot HIGHER_BALLOT = new Ballot(100, 2);
    private static final Decision FIRST = createDecision(1, 50);
    private static final Decision SECOND = createDecision(2, 40);
    private static final Register REGISTER =
            Register.UNUSED.applyChange(RegisterChange.createWhole(new RegisterVersion(BALLOT, 2), List.of(FIRST)));
    private static final RegisterChange REPLACEMENT =
            new RegisterChange(new RegisterVersion(BALLOT, 3), 2, List.of(SECOND), List.of(FIRST.id()));

    @Test
    void appliesAChangeOnlyToItsBase() {
        assertThat(REGISTER.applyChange(REPLACEMENT).decisions()).containsExactly(SECOND);
        assertThat(Register.UNUSED.applyChange(REPLACEMENT))
                .isEqualTo(new Register(BALLOT, RegisterVersion.NONE, List.of()));
        assertThat(REGISTER.applyChange(
                        new RegisterChange(new RegisterVersion(BALLOT, 4), 3, List.of(SECOND), List.of())))
                .isEqualTo(REGISTER);
    }

    @Test
    void acceptsNothingBelowItsPromise() {
        Register promised = REGISTER.applyChange(RegisterChange.createPromise(HIGHER_BALLOT));

        assertThat(promised).isEqualTo(new Register(HIGHER_BALLOT, REGISTER.accepted(), List.of(FIRST)));
        assertThat(promised.applyChange(REPLACEMENT)).isEqualTo(promised);
    }

    @Test
    void ignoresAValueThatWasOvertaken() {
        assertThat(REGISTER.applyChange(RegisterChange.createWhole(new RegisterVersion(BALLOT, 1), List.of())))
                .isEqualTo(REGISTER);
    }

    @Test
    void unitesTheHigherPromiseWithTheNewerValue() {
        Register promised = REGISTER.applyChange(RegisterChange.createPromise(HIGHER_BALLOT));
        Register changed = REGISTER.applyChange(REPLACEMENT);

        assertThat(promised.uniteWith(changed))
                .isEqualTo(changed.uniteWith(promised))
                .isEqualTo(new Register(HIGHER_BALLOT, REPLACEMENT.version(), List.of(SECOND)));
    }

    @Test
    void reportsTheLowestReadPositionOfItsDecisions() {
        assertThat(new Register(BALLOT, REGISTER.accepted(), List.of(FIRST, SECOND)).computeReadPosition())
                .isEqualTo(40);
        assertThat(Register.UNUSED.computeReadPosition()).isEqualTo(Long.MAX_VALUE);
    }

    private static Decision createDecision(long id, long readPosition) {
        var item = new WriteItem(Key.of("items", "key" + id), new Version(10, 0, 60), null, Versioned.NO_EXPIRY);
        return new Decision(id, readPosition, List.of(item), Context.EMPTY);
    }
}
