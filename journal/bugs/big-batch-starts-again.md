# A large batch started again at each restart

- **Found by:** an independent tester (a model), on 0.2.0.
- **Cause:** the receiver kept nothing of a batch until it was whole.
- **Fix:** it saves its part every 8 MiB. It came with the rest of 0.3.0, and the first case passes.
- **Test:** `Resuming.ALargeBatchCarriesOnWhicheverGatewayRestarts`.
