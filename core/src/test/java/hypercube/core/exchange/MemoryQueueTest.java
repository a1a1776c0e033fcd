package hypercube.core.exchange;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class MemoryQueueTest {
    @Test
    void smallLoansPassALargeOneAndNeverDelayIt() {
        var memory = new MemoryQueue(100, 10);
        var first = memory.borrow(60);
        var large = memory.borrow(100);
        assertTrue(memory.borrow(8).granted().isDone());
        var beyondTheLane = memory.borrow(8);
        assertEquals(2, memory.waiting());

        first.close();
        assertTrue(large.granted().isDone());
        assertFalse(beyondTheLane.granted().isDone());
    }

    @Test
    void aLoanThatShrinksLetsTheNextInAndNeverGrows() {
        var memory = new MemoryQueue(100);
        var first = memory.borrow(100);
        var second = memory.borrow(50);
        first.shrinkTo(51);
        assertFalse(second.granted().isDone());
        first.shrinkTo(50);
        assertTrue(second.granted().isDone());

        first.shrinkTo(90);
        first.close();
        assertTrue(memory.borrow(50).granted().isDone());
        assertFalse(memory.borrow(1).granted().isDone());
    }
}
