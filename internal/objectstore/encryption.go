package objectstore

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"path"
	"slices"
	"sync"
	"sync/atomic"
)

// An encrypted object is encryptionMagic, the id of the key, and the output of AES-256-GCM with a random nonce. Its base name is the
// additional data, so that one object cannot be presented as another.
const (
	encryptionMagic = "perkv encrypted 1\n"
	keySize         = 32
	keyIDSize       = 8
	minSecretSize   = 24
)

type encryptedStore struct {
	Store
	aead    cipher.AEAD
	header  []byte
	buffers sync.Pool // Of *[]byte, for ciphertexts.
	// isKeyVerified is set once the key has decrypted an object. A different header is then corruption, and no sign of a wrong key.
	isKeyVerified atomic.Bool
}

// WithEncryption returns a Store that encrypts the objects of store with a key that it derives from secret, the content of a key
// file. Trailing white space is ignored.
func WithEncryption(store Store, secret []byte) (Store, error) {
	if secret = bytes.TrimRight(secret, " \t\r\n"); len(secret) < minSecretSize {
		return nil, fmt.Errorf("the key has %d bytes: expected at least %d random bytes, such as the output of `openssl rand -hex 32`",
			len(secret), minSecretSize)
	}
	derived, err := hkdf.Key(sha256.New, secret, nil, "perkv backup", keySize+keyIDSize)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(derived[:keySize])
	if err != nil {
		return nil, err
	}
	encrypted := &encryptedStore{Store: store, header: append([]byte(encryptionMagic), derived[keySize:]...)}
	encrypted.buffers.New = func() any { return new([]byte) }
	encrypted.aead, err = cipher.NewGCMWithRandomNonce(block)
	return encrypted, err
}

// IsEncrypted reports whether content is that of an encrypted object.
func IsEncrypted(content []byte) bool { return bytes.HasPrefix(content, []byte(encryptionMagic)) }

func (s *encryptedStore) PutObject(ctx context.Context, name string, content []byte) error {
	buffer := s.buffers.Get().(*[]byte)
	*buffer = s.aead.Seal(append((*buffer)[:0], s.header...), nil, content, []byte(path.Base(name)))
	err := s.Store.PutObject(ctx, name, *buffer)
	if err == nil { // An HTTP client may still read the body of a failed request.
		s.buffers.Put(buffer)
	}
	return err
}

func (s *encryptedStore) GetObject(ctx context.Context, name string, maxSize int64, buffer []byte) ([]byte, error) {
	pooled := s.buffers.Get().(*[]byte)
	defer s.buffers.Put(pooled)
	content, err := s.Store.GetObject(ctx, name, maxSize+int64(len(s.header)+s.aead.Overhead()), *pooled)
	if err != nil {
		return nil, err
	}
	*pooled = content
	ciphertext, hasHeader := bytes.CutPrefix(content, s.header)
	switch location := FormatLocation(s, name); {
	case !hasHeader && s.isKeyVerified.Load():
		return nil, fmt.Errorf("%w: %s is not encrypted with the key of the other objects", ErrCorrupt, location)
	case !IsEncrypted(content):
		return nil, fmt.Errorf("%s is not encrypted: omit --encryption-key-file, unless the backup was made with it and has been altered", location)
	case !hasHeader:
		return nil, fmt.Errorf("%s is encrypted with another key: check --encryption-key-file", location)
	}
	plaintext, err := s.aead.Open(slices.Grow(buffer[:0], len(ciphertext)), nil, ciphertext, []byte(path.Base(name)))
	if err != nil {
		return nil, fmt.Errorf("%w: %s fails its authentication", ErrCorrupt, FormatLocation(s, name))
	}
	s.isKeyVerified.Store(true)
	return plaintext, nil
}
