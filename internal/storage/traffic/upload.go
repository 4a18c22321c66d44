package traffic

import "io"

// An upload counts as minUploadLoad downloads and one more for each MiB, up to maxUploadLoad.
// That covers its shards, and anticipates its validators.
const minUploadLoad, maxUploadLoad = 2, 12

// Upload is a request body. It counts only from its last byte on, so that a slow or dishonest site
// cannot occupy the window.
type Upload struct {
	io.ReadCloser
	scheduler          *Scheduler
	size, receivedSize int64
	transfer           *Transfer
}

// TrackUpload wraps a body of size bytes. The caller must call Finish.
func (s *Scheduler) TrackUpload(body io.ReadCloser, size int64) *Upload {
	return &Upload{ReadCloser: body, scheduler: s, size: size}
}

func (u *Upload) Read(buffer []byte) (int, error) {
	byteCount, err := u.ReadCloser.Read(buffer)
	if u.receivedSize += int64(byteCount); u.receivedSize >= u.size && u.transfer == nil {
		u.transfer = u.scheduler.startScreening(int(min(minUploadLoad+u.size>>20, maxUploadLoad)))
	}
	return byteCount, err
}

// Finish reports that the upload has been stored or has failed.
func (u *Upload) Finish() {
	if u.transfer != nil {
		u.transfer.Finish()
	}
}
