package driver

func (w *worker) runBatch() {}
