# A read failed, though each of its frames had a good copy

An independent tester, a model, suspected it from the code. A test with three holders, each damaged in several places, showed it: the read failed with "No live worker has a good copy".

`HedgedRead` never asked a source again once it had failed, so one sweep could get past only two places of damage.

Now a source that answered, and could not give a frame, is asked again once another has given it. `ReadTest.goesBackToAHolderOnceItIsPastItsDamage` failed before. It costs nothing without damage.
